# `sdk_retries_refuse_later_calls`

- **Found by:** An independent model tester of the [fix for delayed first attempts](sdk-first-attempt-undoes-later-write.md).
- **Symptom:** After N equal calls had each succeeded by a retry after 429, and the key had changed, the next N calls failed with 504, even minutes later.
- **Cause:** Every committed retry counted as having a first attempt in transit, and each equal write renewed the count.
- **Fix:** A gateway remembers for 10 s the first attempts that it has answered with 429 or 503, and their retries do not count. The count is a result of its own, which ends 150 s after the last retry that raised it, and is at most 2.
- **Failed attempts:** None. A retry still counts if it reaches another gateway than its first attempt, or if its body [cannot be matched](sdk-refusal-unprotects-other-call.md), so up to 2 later calls can fail. A third equal first attempt that is delayed at the same time is not refused. Nor is one whose retry is taken for that of an identical call that was refused within 10 s.
- **Cost** (not benchmarked): A table of 2.5 MiB in a gateway, and a third stored result for a retry that counts.
- **Test:** `TestRetryOfAnAnsweredAttemptRefusesNoLaterCall`, `TestRetriesRefuseFewLaterCallsAndOnlyForALimitedTime`.
