# The first nodes to return copied the whole cluster

`first_returning_nodes_take_all_groups` was found by an independent model tester (area: repair at scale).

- **Symptom.** After an outage of 5 s, two of 60 nodes had all 1,024 placement groups, and pulled 400 MiB each, until they were full. Their share was 28 MiB.
- **Cause.** Puts need whichever nodes are up, and no unfinished move was ever revised.
- **Fix.** A previous member that returns with its copies replaces an unfinished successor. Otherwise, a successor with twice its share gives way to less loaded nodes. The two nodes now reach about 118 MiB, because their running batches finish.
- **Rejected.** A limit per destination, which fails puts and rises anyway once the other nodes are dead. Using any node at once left 663 needless moves in the scheduler's test, and returning only for balance left 253.
- **Cost.** One more change of members per group. A running batch has about 1 GiB at most.
- **Test.** `TestGroupsReturnToTheirMembersAfterAnOutage`, `TestOverloadedSuccessorsShareTheirGroupsWithAnyNodesThatReturn`, `TestRepairDoesNotReturnToANodeWithAnEmptyDisk`.
