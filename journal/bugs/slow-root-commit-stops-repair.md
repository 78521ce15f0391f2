# Slow root commits kept the cluster degraded

`slow_root_commit_stops_repair` was found by an independent model tester who reviewed the fixes of the status and the scheduler.

- **Symptom.** With syncs of 550 ms on the control nodes, a node that reported damage got no more orders, and the root group kept losing its leader.
- **Cause.** The first fix of `failed_write_forgotten` answered a heartbeat only after a commit, which outlasted the attempt's 500 ms.
- **Fix.** The leader answers at once, and commits gaps with its next plan. A node keeps its reports until a response says that they have committed, and repeats them to a new leader.
- **Rejected.** Repeating reports until they commit, because the leader cannot tell a repetition from a new failure.
- **Cost.** A new leader learns of uncommitted reports one heartbeat later. `status --wait` waits for that heartbeat.
- **Test.** `TestDamageIsUncommittedUntilItsGapIsReplicated`, `TestUncommittedDamageIsRepeatedOnceToEachNewLeader`.
