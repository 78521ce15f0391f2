# `expiry_backlog_blocks_other_quota`

- **Found by:** an independent model tester of recovery.
- **Symptom:** A tenant whose keys had all expired got 403 `quota_exceeded` for 49 s, behind 2 million expired keys of another.
- **Cause:** Keys count until they are swept, and the sweeper took all tenants' keys in the order of expiry.
- **Fix:** The sweeper scans a backlog in passes, and skips a tenant after 16,384 keys per pass. The put then succeeded at the first check, 2 s after the expiry. A tenant still waits for its own backlog.
- **Rejected:** Sweeping the newest expiries too, which misses a tenant between two backlogs.
- **Cost:** In a backlog, one seek per pass, skipped tenant and millisecond of expiry.
- **Tests:** `TestBacklogOfExpiredKeysDelaysNoOtherTenant`.
