# `list_exceeds_reply_time`

- **Found by:** An independent model tester.
- **Symptom:** A page across 120 slow ranges took 24.6 s.
- **Cause:** Each call had a minimum timeout, and only a failure checked the deadline.
- **Fix:** The deadline is checked before each call.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Such a list gets 503.
- **Test:** `TestListAcrossManyRangesEndsAtItsDeadline`.
