# `status --wait` succeeded with a stopped node

`status_wait_succeeds_with_stopped_node` was found by an independent model tester (area: operations).

- **Symptom.** It exited with 0 in 10 of 10 attempts if the control nodes paused for 1.1 s.
- **Cause.** It assumed that a stopped node is suspect within 4 s, but a stalled leader restarts that timeout.
- **Fix.** Each node has a `report_age`, and the wait needs a report of every node from after its 4 s. A heartbeat returns the nonce of the previous response, which dates its content.
- **Rejected.** The heartbeat's arrival time, because one can wait in a paused leader's socket after its sender has stopped.
- **Cost.** The wait takes up to 2 heartbeat intervals longer.
- **Test.** `TestWaitNeedsAReportFromAfterItsStart`, `TestReportAgeIncludesStallsDelaysAndPendingWrites`.
