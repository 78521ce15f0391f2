# A backup omitted active tenants after a cutover

`backup_omits_tenants_after_cutover` was found by an independent model tester of backup and restore.

- **Symptom.** The load balancer switched to a restored cluster during a backup, which exited with 0 and had 32 of 150 keys.
- **Cause.** A gateway answers `tenant_deleted` for any unknown id, and the cluster id was checked only at the start.
- **Fix.** Before the manifest, the run reads the catalog again. It must have the same cluster id and none of the omitted tenants. The summary names those.
- **Rejected.** Checking only the cluster id, which misses a load balancer that alternates between the clusters.
- **Cost.** One more read of the catalog, which needs a root leader. A part fails, and can be resumed, if a deletion that it saw was undone.
- **Test.** `TestBackupOmitsNoActiveTenant`.
