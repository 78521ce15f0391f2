# `hash_search_misses_live_value`

- **Found by:** an independent model tester of [the fix](put-by-hash-after-mass-expiry.md) that caused it.
- **Symptom:** A put by hash got 404 while another client moved the value to an earlier key.
- **Cause:** Each step of the search read a new snapshot.
- **Fix:** All steps share one snapshot. The searches in a tenant's several groups still do not.
- **Cost:** A search holds its snapshot until it ends or its caller's timeout.
- **Tests:** `TestSearchByHashPassesKeysThatAwaitTheSweeper`.
