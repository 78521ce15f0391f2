# `repeated_call_applies_twice`

- **Found by:** an independent model tester of the clients.
- **Symptom:** A put was repeated with its `--idempotency-key` within 60 s. An attempt of the repetition arrived 98 s after the first commit, and revived a deleted key.
- **Cause:** The repetition is a new call with a new deadline of 89 s, but the first result was kept for only 89 s.
- **Fix:** The result of a write with a deadline is kept for 279 s: two calls of 65 s, the 60 s between them, and the last deadline. Nobody can repeat the random keys of the Go client, so they have a prefix that keeps the 89 s.
- **Rejected:** Extending the retention at each lookup, which misses a repetition that reaches no gateway in time. The long retention for all keys, which would limit imports and restores to a quarter of their rate.
- **Cost:** With rounding, such a result lasts up to 410 s. A group's result table then sustains about 25,000 of these writes per second instead of 110,000 (calculated). That applies to the TypeScript client, older Go clients and explicit keys.
- **Tests:** `TestResultOutlastsTheDeadlineOfARepeatedCall`.
