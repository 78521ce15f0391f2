# `expired_records_erase_live_keys`

- **Found by:** an independent model tester of recovery.
- **Symptom:** After 65 s of downtime, `import` and `restore --overwrite` replaced 50 live values with expired ones, and exited with 0.
- **Cause:** Both rely on the cluster to refuse a past expiry; see [the cause](past-expiry-after-outage.md).
- **Fix:** That of the cause. The commands retry the 503 until the downtime counts, and then skip the records.
- **Cost:** They wait for up to 30 s.
- **Tests:** `TestExpiryWithinDowntimeIsNeverAccepted`.
