# `resumed_backup_hides_deleted_tenant`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](resumed-backup-omits-newer-tenant.md) caused it.
- **Symptom:** If one tenant was deleted and another created before a `backup resume`, the summary did not name the deleted one as omitted.
- **Cause:** The current catalog replaced the saved one, and only its tenants were checked for a deletion.
- **Fix:** The run also names the tenants that the replacement has removed.
- **Cost:** None.
- **Test:** `TestResumedBackupWithANewerTenantNamesADeletedOne`.
