# `killed_first_backup_blocks_repository`

- **Found by:** an independent model tester of the tools.
- **Symptom:** The first backup was killed during its first fsync, and every later one refused the directory.
- **Cause:** Its temporary file counted as another program's.
- **Fix:** The check ignores temporary files with the names that certkv generates.
- **Cost:** None.
- **Test:** `TestInitializationIgnoresOnlyItsOwnTemporaryFile`.
