# `delete_applied_twice_after_outage`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** A gateway was paused near the end of a 115 s outage of an index group. Its delete committed 103 s later, after the client had repeated it elsewhere, and removed a later put.
- **Cause:** Elapsed time stands still without a leader, but the gateway extrapolated a sample of any age. So the deadline was ahead by the outage, and outlasted the other attempt's result. A resumed leader could also report a time that its successor never reached.
- **Fix:** The rule is that no attempt applies once the result of an earlier one may have been forgotten. Apply already enforced deadlines, so the fix bounds how far one can be ahead: a sample serves for 10 s, and a leader reports no time that is over 10 s beyond its log. A gateway also checks its own 9 s before each send.
- **Rejected:** That check alone, because a pause can follow it. Binding a deadline to the term of its sample, because every failover would then end the writes in flight as unknown.
- **Cost:** One round trip for a write without a recent sample. Writes share it, and a refresh in the background makes it rare.
- **Tests:** `TestOldSampleIsNotExtrapolated`, `TestResumedLeaderReportsNoElapsedTimeBeforeItCommits`, `TestWriteSendsNoAttemptAfterAPause`.
