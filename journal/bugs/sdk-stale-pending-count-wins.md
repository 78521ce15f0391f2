# `sdk_stale_pending_count_wins`

- **Found by:** An independent model tester of request histories, from another tester's lead.
- **Symptom:** An SDK's first attempt was delayed by 21 s, and deleted a later put. Its range had moved away and back, the first group had had no leader for 20 s, and an equal earlier call had been delayed too.
- **Cause:** The number of first attempts that may still arrive is a result that changes, and the record that is kept longer counts. The first group's elapsed time had stood still, so its old count of 0 outlasted the imported 1.
- **Fix:** An import keeps the higher of two counts.
- **Failed attempts:** None.
- **Cost:** After any move of its range, a count that was already used can refuse up to two more identical SDK calls with 504 within its 150 s.
- **Test:** `TestPendingAttemptIsRefusedAfterItsRangeReturnsToAGroupThatHadNoLeader`.
