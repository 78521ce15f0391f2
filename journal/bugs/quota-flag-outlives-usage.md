# `quota_flag_outlives_usage`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** A tenant far below its quota got 403 while the root group or one of its index groups had no majority, and for seconds after any delete.
- **Cause:** Gateways refused on `IsOverQuota` alone, which only the root leader clears, after a complete measurement.
- **Fix:** The flag now only makes the gateway measure. An incomplete measurement below the quota gives 503. Raising the quota clears the flag.
- **Cost:** A refused put costs a measurement, which the tenant's concurrent puts share.
- **Tests:** `TestOutdatedQuotaFlagRefusesNoPut`, `TestRaisedQuotaClearsTheFlagWithoutAMeasurement`.
