# `retried_delete_removes_new_tenant`

- **Found by:** an independent model tester of recovery.
- **Symptom:** A gateway's retry of `tenant delete` also deleted a new tenant of that name. `tenant set`, `tenant restore` and token creation had the same fault.
- **Cause:** Each attempt resolved the name again, and the request id had been evicted.
- **Fix:** [Stored results](admin-change-applies-twice.md). A repetition takes its tenant from the result.
- **Cost:** None beyond that fix.
- **Tests:** `TestRetryAfterManyChangesKeepsItsTenant`.
