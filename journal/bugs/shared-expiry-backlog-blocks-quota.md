# `shared_expiry_backlog_blocks_quota`

- **Found by:** an independent model tester of [the first fix](expiry-backlog-blocks-other-quota.md).
- **Symptom:** A tenant without a live key got 403 for over 37 s, behind 16,000 expired keys of each of 80 tenants.
- **Cause:** A pass skips only the tenants that exceed their share.
- **Fix:** A request for one tenant's usage, which each put at the quota makes, starts a second pass for only such tenants.
- **Rejected:** A share that shrinks with the number of tenants, which only shortens the delay.
- **Cost:** During that pass, a sweep has up to twice the keys.
- **Tests:** `TestRequestForUsageOvertakesTheBacklogOfManyTenants`.
