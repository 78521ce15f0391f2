# `zeroed_table_blocks_prune`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](pack-size-bit-omits-intact-values.md) caused the failed verification; 77eb4b2 has the refused prune too.
- **Symptom:** After one sector of a pack's table read as zeros, every verification and prune failed, also of intact backups that did not need the pack.
- **Cause:** The zeroed entries entered the index under the zero hash, which also means "no delta" and "no repaired entry".
- **Fix:** The index omits them. A prune still refuses if a backup to keep needs a value that has lost its entry.
- **Cost:** None.
- **Test:** `TestZeroedTableEntryAffectsOnlyBackupsThatNeedIt`.
