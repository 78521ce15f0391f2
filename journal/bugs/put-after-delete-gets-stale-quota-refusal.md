# `put_after_delete_gets_stale_quota_refusal`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** A tenant at its quota deleted all its keys, and its next put got 403, while one of its two index groups was slow.
- **Cause:** The put shared another put's measurement, which had read the fast group before the delete.
- **Fix:** A put that another put's measurement refuses waits for the next one, which starts after its arrival.
- **Cost:** Concurrent puts over the quota wait for up to two measurements.
- **Test:** `TestPutIsNotRefusedByAMeasurementFromBeforeItsStart`.
