# A restore omitted intact keys

`restore_stops_at_one_damaged_object` was found by an independent model tester of backup and restore.

- **Symptom.** A truncated retirement, or a flipped bit in one of two copies of a value, left all 100 keys unrestored.
- **Cause.** Every command failed on an undecodable retirement, and the index kept one location per hash.
- **Fix.** The index has all locations, and a restore reads the others after a mismatch. With a damaged retirement, restores and verifications continue, a backup depends on no existing pack, and a prune [rewrites all packs](damaged-retirement-blocks-prune.md).
- **Cost.** Until that object is deleted, each backup is a full one.
- **Test.** `TestRestoreReadsTheIntactDuplicate`, `TestDamagedRetirementBlocksNoRestoreOrBackup`.
