# `concurrent_renames` (`KB23`)

- **Found by:** an audit of the code.
- **Symptom:** Concurrent renames gave several namespaces one title.
- **Cause:** Only the gateway checked the title, before the change.
- **Fix:** From feature level 2 on, the root group refuses a creation or update that sets another active tenant's title. Tenants from a backup keep their titles, so that none is refused.
- **Cost:** An index of titles in memory. The admin API now answers a duplicate title with 409.
- **Tests:** `TestRootGroupRefusesTheTitleOfAnotherTenant`.
