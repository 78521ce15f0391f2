# One unreadable pack blocked a repository

`unreadable_pack_blocks_repository` was found by an independent model tester of backup and restore.

- **Symptom.** If reads of one pack got status 500 or EIO, every restore, backup, verification and prune failed.
- **Cause.** Only an absent pack counted as damage; any other error ended the command.
- **Fix.** A read that fails twice, while the repository serves another object, counts as damage (`backup/damage.go`). A failed range is halved until the bad values are isolated. A prune leaves a pack whose table it cannot read.
- **Rejected.** Counting every error as damage: an outage of the bucket would retire all packs.
- **Cost.** Up to 20 s of failing reads per pack, after which its other values count as damaged. A pack with an unreadable table stays until the operator deletes it.
- **Test.** `TestUnreadableValueCostsOnlyItsKey`, `TestUnreadablePackBlocksNoBackupAndIsNotDeleted`.
