# `damaged_catalog_blocks_restore`

- **Found by:** an independent model tester of the fixes to backup and import.
- **Symptom:** One flipped bit in a backup's catalog made its restore omit every key, although all keys and values were intact.
- **Cause:** The catalog is the only record of the tenants that the saved ids belong to.
- **Fix:** A backup saves a second copy, which every reader uses if the first is damaged or absent. Backups of 77eb4b2 have one copy, and that release's prune deletes the second.
- **Limit:** A damaged `certkv-repository` object still stops every command. The message says to replace it by that of a new repository.
- **Cost:** One more object per backup.
- **Test:** `TestRestoreReadsTheSecondCatalog`.
