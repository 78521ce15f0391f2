# `restore_selects_earlier_tenant`

- **Found by:** an independent model tester of operations.
- **Symptom:** During a purge, `tenant restore NAME` revived an earlier tenant of that name, with its token.
- **Cause:** Tenants were purged in the order of a map. Once the later one was purging, the name selected the earlier.
- **Fix:** They are purged in the order of their deletion, judged by one reading of the clock.
- **Cost:** A sort of the due tenants.
- **Tests:** `TestNameSelectsNoEarlierTenantDuringAPurge`.
