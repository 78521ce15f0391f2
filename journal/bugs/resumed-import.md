# A continued import wrote finished records again

`resumed_import` was found by an independent model tester of the clients and the command line.

- **Symptom.** After Ctrl-C, the same command undid later puts and deletes of finished keys, and let the earlier of two expiries win.
- **Cause.** Every difference from a finished record was taken for a restored cluster or a changed file.
- **Fix.** A finished key that differs is counted, named and kept. The checkpoint's name now covers the content of a directory's files. Putting differing records again in a new generation [proved wrong](continued-import-undoes-writes-after-restore.md). [Superseded records](import-expired-duplicate.md) are never put.
- **Cost.** A directory is read twice. After a loss, the import names the absent keys, and `--restart` puts them.
- **Test.** `TestContinuedImportPutsNoFinishedRecord`.
