# `move_after_election_fails_writes`

- **Found by:** independent model testers of recorded histories, in three histories. The script pauses the gateway to widen the interval.
- **Symptom:** With only an election and a range move, a write waited 9 s and got 504. No answer was wrong.
- **Cause:** After an unanswered commit, every attempt kept the first group's deadline (`routeWrite`). The range's new group could only return a stored result.
- **Fix:** If the new group has no result, the gateway asks the first group to cancel the attempts with that deadline. That succeeds only before the deadline and without a stored result, so none was executed.
  The cancellation is stored until the deadline, so none is executed if the range returns. The write then continues as if it had not been sent. With `X-Write-Deadline`, it gets 409 `deadline_expired`, and the client takes a new one.
- **The reverse order** (`election_after_move_fails_writes`, found by another model tester): A write with a deadline from before a move can only read a stored result, but got 504 if that read was unanswered. It now gets 409.
- **Rejected:** A new deadline without a cancellation. The first group's elapsed time can stand still while the result expires in the second, and a delayed attempt would apply again after a move back.
- **Cost:** A new log command at feature level 2, and one more probe of the result table per write (not benchmarked). While the first group has no leader, the write still gets 504.
- **Tests:** `TestUnansweredWriteFollowsItsRangeOnlyAfterACancellation`, `TestCanceledAttemptIsRefusedAfterItsRangeReturns`, `TestAttemptThatMayHaveBeenExecutedIsNotCanceled`, `TestUnansweredReadOfAResultLeavesTheOutcomeKnown`.
