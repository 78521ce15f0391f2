# A rollback between two fences

`kb4_short_rollback_undetected`, with `KB4`, `KB5`, `KB13` and `KB17`. The guarantees excepted it; an independent model tester of recovery showed it on real processes.

**Symptom.** All control disks went back by 2 s. The gateway that had acknowledged 75 puts and 20 deletes answered as if they had never happened, under a healthy status.

**Cause.** The only evidence of an index group's progress was its epoch floor, which rises about every 11 s, and not at all while any group has no leader.

**Fix.** Gateways are witnesses. A commit response has the term and index of the applied entry, which [random terms](old-disk-diverges-silently.md) make unique.
A gateway sends its newest position with each request, and keeps a report of all its positions pending at each control node. A replica that lacks one refuses requests, fences and
reference lists, and the status reports a rollback. A starting control node waits up to 1 s for the gateways' reports, which protects the clients of other gateways.
No fence and no second group is involved, and the number of voters does not matter. The refusal ends with the newest disks, or when an operator accepts a loss, which restarts the group's history.

**Failed attempt.** At first the newest disks could not return: the root group had lost no epoch, so the storage nodes confirmed the restored one.
A restarted root leader now withholds the confirmation while one of its node's index replicas lacks a reported entry.

**Cost.** About 15 bytes per batch of requests, and one call per gateway and control node every 10 s. Throughput was not measured.
A control node that starts while a gateway is unreachable, but not yet down, serves up to 1 s later.

The positions are in memory, because a gateway has no disk. So [storage nodes became witnesses too](kb4-rollback-with-gateway-restart.md).

**Tests.** `TestGroupWithoutAWitnessedEntryRefusesRequestsUntilTheLossIsAccepted`, `TestLookupNamesThePositionOfTheLastWrite`, `TestReportedCommitThatAGroupLacksIsARollback`, and the reproduction `short_rollback_through_other_gateway`.
