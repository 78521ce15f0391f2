# A bulk get counted twice against the rate limit

- **Found by:** An independent model tester of the [fix for its memory](bulk-get-escapes-exceed-budget.md).
- **Symptom:** A bulk get that started again to wait for memory used twice its keys of the rate limit.
- **Cause:** Each start charged the keys.
- **Fix:** Only the first does.
- **Failed attempts:** None.
- **Cost** (not benchmarked): None.
- **Test:** `TestRestartedBulkGetIsNotChargedAgain`.
