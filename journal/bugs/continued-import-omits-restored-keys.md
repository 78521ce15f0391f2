# A continued import succeeded without its first keys

`continued_import_omits_restored_keys` was found by an independent model tester of the fixes to backup and import. [An earlier fix](resumed-import.md) caused it.

- **Symptom.** The tenant was restored between two runs of an import. The second exited with 0, while all keys of the first were absent.
- **Cause.** An unchanged generation was taken as proof that clients had deleted them. A restore within a cluster starts no generation, two rebuilds from one backup get the same one, and an old checkpoint has none.
- **Fix.** A difference counts as a client's write only if the last finished put still has its version, which no restore preserves, and the new puts have the same generation. Otherwise the import puts the remaining records, names the keys and fails with both ways on. The checkpoint stays and records the doubt, so a retry neither succeeds nor overwrites.
- **Rejected.** The cluster id and tenant id miss a loss of entries. Putting only the absent keys undoes deletes.
- **Cost.** One more request. After a restore, the import needs `--restart`. It also fails if a client changed the last finished key itself.
- **Test.** `TestContinuedImportFailsIfADifferenceMayBeALoss`.
- **Limit.** An independent model tester of the tools showed that the import exits with 0 after `restore --overwrite` has reverted some of its keys. That restore is a client whose puts follow the import's, so the result equals that of an import without an interruption, and the keys are named. Only the manual, which promised status 1 after any restore, was corrected.
