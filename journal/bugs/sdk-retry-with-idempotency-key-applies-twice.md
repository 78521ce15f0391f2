# `sdk_retry_with_idempotency_key_applies_twice` (KB10)

- **Found by:** An independent model tester of the clients, also with the npm package `cloudflare` 7.3.0.
- **Symptom:** A call of an SDK with an `Idempotency-Key`, as the manual advises, lost two replies. Its retry after 121 s replaced a later acknowledged put. Without the key it got 504. 77eb4b2 has it too.
- **Cause:** A key replaces [the guard by content](sdk-retry-applies-twice.md), which lasts 150 s, but its own result was kept for only 89 s.
- **Fix:** The result of a write that an SDK has marked is kept as long as that of a repeated call of the project's clients, at least 279 s.
- **Cost:** Those results take memory three times as long.
- **Tests:** `TestResultOutlastsTheRetriesOfAnSDK`, and the script.
