# `sdk_retry_refuses_applied_write`

- **Found by:** An independent model tester of the clients.
- **Symptom:** After one lost reply, an SDK's put with `If-None-Match: *` or `If-Match`, or one that filled the quota, took effect and ended with 412 or 403. 77eb4b2 has it too.
- **Cause:** The retry was checked against the effect of its own first attempt.
- **Fix:** Such a refusal of a marked retry, and that of a past `expiration`, becomes 504, unless the call has an `Idempotency-Key` or this gateway has refused its earlier attempts.
- **Rejected:** Converting 401, 429 and 503 too. They do not result from the first attempt, and behind a load balancer most retries of a throttled call would lose their 429. The caller of an SDK, which reports only the last attempt, therefore cannot conclude from them that the call had no effect.
- **Cost:** A retry whose condition fails for another reason also gets 504.
- **Tests:** `TestSDKRetryIsNotRefusedBecauseOfItsFirstAttempt`, and the script.
