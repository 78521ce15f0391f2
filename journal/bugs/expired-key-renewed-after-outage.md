# `expired_key_renewed_after_outage`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** Within 30 s of an outage of 65 s, a key was served and renewed 0.5 s after its expiry.
- **Cause:** An expiry was in doubt only from 1 s beyond the latest possible time, which after downtime is the true time.
- **Fix:** That tolerance is 0 while the time is disputed; see [past expiries](past-expiry-after-outage.md).
- **Cost:** 503 in that second.
- **Tests:** `TestValueIsNotServedAfterItsExpiryWhileDowntimeIsPending`.
