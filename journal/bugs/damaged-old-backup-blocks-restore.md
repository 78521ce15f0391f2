# One damaged record or manifest blocked all backups

`KB55` (`damaged_old_backup_blocks_restore`) was found by a model audit of the code.

- **Symptom.** `backup list`, `prune` and a restore without an id failed.
- **Cause.** `List` stopped at the first error.
- **Fix.** A backup now lists its damaged objects. A restore of it writes the intact parts and then fails; a damaged record is inferred from the catalog and the manifests. A prune deletes such a backup only if enough newer ones are intact, and otherwise nothing.
- **Rejected.** Skipping a damaged newest backup, which would restore older values with exit status 0.
- **Cost.** None. A backup whose catalog is damaged still cannot be restored.
- **Test.** `TestDamagedBackupBlocksNoOther`, `TestNewestBackupIsRestoredAsFarAsItIsIntact`.
