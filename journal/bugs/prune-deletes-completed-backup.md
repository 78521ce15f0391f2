# A prune deleted a backup that had reported success

`prune_deletes_completed_backup` was found by an independent model tester of backup and restore.

- **Symptom.** An older, unfinished backup finished while `prune --keep 14` ran. Both exited with 0, and the backup was gone.
- **Cause.** The prune classified the backups at its start, and later looked only for new ids.
- **Fix.** Before it deletes an unfinished backup, a prune creates the missing manifests itself, with `is_canceled` (`backup/cancel.go`). Creation is conditional, so either the backup fails, or the prune finds it complete and stops.
- **Rejected.** Naming the backup in the prune's retirement: a second prune can delete that retirement while the first is paused.
- **Cost.** One request per unfinished part. If the prune crashes just then, earlier releases cannot list the repository until the next prune or `backup delete`.
- **Test.** `TestPruneKeepsABackupThatFinishesMeanwhile` finishes the backup before each request of the prune.
