# `put_by_hash_after_mass_expiry`

- **Found by:** an independent model tester of the index.
- **Symptom:** A put by hash got 503 while 16 expired keys with that value awaited the sweeper.
- **Cause:** The search read only the first 16 references, in every retry.
- **Fix:** The leader continues in steps of 256, which take turns with other tenants' lists, until the caller's timeout.
- **Cost:** A search for a common value reads up to 256 references instead of 16.
- **Tests:** `TestSearchByHashPassesKeysThatAwaitTheSweeper`.
