# `admin_retry_revives_revoked_token`

- **Found by:** an independent model tester of operations.
- **Symptom:** A gateway's retry added a revoked admin token again, and undid later changes of settings and maintenance.
- **Cause:** Each handler had to set a request id itself, and these did not.
- **Fix:** `call.propose` identifies every command; see [stored results](admin-change-applies-twice.md).
- **Cost:** None beyond that fix.
- **Tests:** `TestRetryUndoesNoRevocationOrSetting`.
