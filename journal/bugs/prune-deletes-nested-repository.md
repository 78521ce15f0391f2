# A prune deleted a repository inside its own

`prune_deletes_nested_repository` was found by an independent model tester of backup and restore.

- **Symptom.** After `backup create X` and `backup create X/data`, a prune of `X` deleted the second repository.
- **Cause.** The prune deleted every unneeded object below `data`, `packs` and `temporary`, whatever its name.
- **Fix.** `listDocuments` returns only names that the repository itself generates, in all five directories.
- **Cost.** Other programs' files stay in the repository.
- **Test.** `TestPruneKeepsANestedRepository`.
