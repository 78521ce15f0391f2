# `KB10`: an SDK's retry overwrote a later write

- **Found by:** an audit of the code; it had been documented without a fix.
- **Symptom:** After a lost reply, a retry by one of Cloudflare's SDKs replaced another client's acknowledged write.
- **Cause:** They send no idempotency key, only `X-Stainless-Retry-Count`.
- **Fix:** From feature level 2 on, the index keeps the version of such a write for 150 s, under a digest of its content. A retry applies unless that version exists and is no longer the key's; then it gets 504. So does the retried deletion of a namespace. wrangler marks no retry, and so [cannot be protected](unmarked-write-applies-late.md).
- **Rejected:** Refusing every retry, which would fail each call that met a 429 or 503. Answering with the stored result, because that may belong to an earlier, equal call, and this one would be acknowledged without effect.
- **Cost:** A second stored result per write of an SDK, so a group sustains about 60,000 of them per second (calculated).
- **Tests:** `TestSDKRetryUndoesNoLaterWrite`, `TestSupersededRetryIsRefusedAfterAMove`, and with cloudflare-go `TestRetryWithoutIdempotencyKeyKeepsALaterWrite`.
