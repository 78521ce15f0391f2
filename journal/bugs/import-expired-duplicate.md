# An import kept the earlier of two records

`KB20` (`import_expired_duplicate`) was found by a model audit of the code.

- **Symptom.** If the later record of a key had expired, the earlier one was stored.
- **Cause.** Each record was put in order, and an expired one was skipped.
- **Fix.** Only the last record of each key is put (`transfer/duplicates.go`). The check sorts a 64-bit hash of each key, and reads the input again for the keys whose hash repeats.
- **Rejected.** Deleting the key for an expired record, which would delete a live value from before the import.
- **Cost.** 8 bytes of memory per record, and with duplicates their keys and a third read of the input.
- **Test.** `TestImportPutsOnlyTheLastRecordOfAKey`.
