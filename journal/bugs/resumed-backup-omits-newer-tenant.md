# `resumed_backup_omits_newer_tenant`

- **Found by:** an independent model tester of the tools.
- **Symptom:** A backup that was resumed after the creation of a tenant succeeded without it, and did not say so.
- **Cause:** Every run used the catalog of the first, which cannot be replaced.
- **Fix:** A backup of one part uses the current catalog if that has a new tenant, and saves it in its manifest. Every run names the tenants that were created too late for it.
- **Limit:** Several parts keep the first catalog, because a finished part lacks its share of a newer tenant. That is the state at an instant of the run, as promised.
- **Cost:** 77eb4b2 reports such a manifest as from a later release, and then cannot list the repository.
- **Test:** `TestResumedBackupIncludesNewerTenants`, `TestLaterPartNamesANewerTenantAsOmitted`.
