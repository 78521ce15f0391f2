# A restored index group waits for a voter that was drained after the backup

`restored_index_group_awaits_drained_voter`. Found by an independent model tester of recovery.

## Symptom

One of an index group's 3 voters was drained after the backup. All three were restored, and the root group was intact. The group had no leader, its keys got 503, and no rollback was reported.
The status advised starting voters that were running. It was a race: in some runs the group elected a leader and reported the rollback. No answer was wrong.

## Cause

The root group's map is current and does not assign the drained node, so `followAssignment` deleted its restored replica. The two others have the old membership, and need that replica's report to rejoin.

## Fix

- An unassigned index replica that is a voter by its own membership stays until a peer reports a membership without it. It asks with a poll that raises no term. The restored voters then elect a leader, the status reports the rollback, and `accept-rollback` adopts them and drains the node again.
- The reported membership may have any index, so that a replica of a discarded history, whose index is the highest, is still deleted.
- While a node that the map assigns is down, the kept replica answers no poll. That node may hold the newest history, from which the two others recover without a loss, as they did before. The status names it.
- The status advises starting voters only if one is down.

The rules of rejoin are unchanged: keeping a replica is equivalent to a late map, and ignoring a poll to a lost message.
In the rejoin model, a former voter that keeps its disk beside one lagging and one rolled-back voter loses no entry.

## Rejected

- Rejoining without the drained voter, because the map omits it. The map's voters are then two old disks and an empty successor. They look the same if the successor's real disk still holds acknowledged writes.
- Starting the replica again: see [removed replicas](bug-removed-replica-blocks-restored-group.md).
- Keeping the replica and answering every poll, which was the first version. By reasoning, the old history would then take over whenever the successor starts late on its newest disk.

## Cost

A removal can take one more round of the supervisor, 0.5 s. A node that reaches no peer keeps its replica until it does.

## Tests

`TestUnassignedReplicaRemainsWhileItsPeersHaveItAsAVoter`, `TestUnassignedReplicaLetsAPeerRejoinOnlyIfNoAssignedNodeIsDown`, `TestReplicaThatMissedItsRemovalIsDeletedOnceItReachesAPeer`,
`TestReplicaOfADiscardedHistoryIsDeletedDespiteItsNewerMembership` and `TestRestartedCreationReplacesAllReplicas`.

One run each on real processes, with 20 puts after the backup and the successor down at first:

| then | result |
|---|---|
| The successor starts on its newest disk | All 70 keys, without a command |
| It starts empty | 503 and a rollback report; 50 keys after `accept-rollback` |
| It starts empty, and the two others return on their newest disks | All 70 keys |
| It is declared lost | 50 keys. The declaration accepts the loss, so no rollback is reported |
