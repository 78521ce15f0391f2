# A continued import undid writes in a new generation

`continued_import_undoes_writes_after_restore` was found by an independent model tester of the fixes to backup and import.

- **Symptom.** After a restore of an unrelated tenant, a continued import undid an acknowledged put and delete.
- **Cause.** A new generation was taken as proof that every difference was a loss. It belongs to the whole cluster, and clients also write after a real restore.
- **Fix.** Only `--restart` puts a finished record again. In a new generation, a difference [fails the import](continued-import-omits-restored-keys.md).
- **Rejected.** An intact last put does not justify success here: `declare-lost` may have lost entries of another group.
- **Cost.** The operator decides whether to put the keys again.
- **Test.** `TestContinuedImportFailsIfADifferenceMayBeALoss`.
