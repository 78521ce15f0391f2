# Concurrent drains were both accepted

`concurrent_drains_never_finish` was found by an independent model tester (area: operations).

- **Symptom.** Two drains left 2 domains, and so could not finish.
- **Cause.** Each was checked against the state at the start of its request.
- **Fix.** From feature level 2 on, the command asks the state machine to repeat the check.
- **Rejected.** A lock on the leader, because a proposal can commit after its request has ended.
- **Cost.** None.
- **Test.** `TestDrainIsCheckedAgainstEarlierDrains`.
