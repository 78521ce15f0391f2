# A restored index group waits for a voter that was drained after the backup

`restored_index_group_awaits_drained_voter`. Found by an independent model tester of recovery. **Open.**

## Symptom

One of an index group's 3 voters was drained after the backup. All three were restored, and the root group was intact. The group had no leader, its keys got 503, and no rollback was reported.
It is a race: in some runs the group elects a leader and reports the rollback. No answer was wrong.

## Cause

The root group's map is current and does not assign the drained node, so `followAssignment` deletes its restored replica. The two others have the old membership, and need that replica's report to rejoin.

## Why no small change fixes it

No fix was built. These were rejected by reasoning:

- Rejoining without the drained voter, because the map omits it. The map's voters are then two old disks and an empty successor. They look the same if the successor's real disk still holds acknowledged writes,
  so continuing is an operator's decision, as after a [rollback past `group add`](bug-rollback-past-group-add.md).
- Starting the replica again: see [removed replicas](bug-removed-replica-blocks-restored-group.md).

Keeping an unassigned replica until the group has a leader without it could be safe. It adds a wait to every removal, and `accept-rollback` would have to handle a voter that the map has dropped, so it needs the simulation first.

## Remedy

Runs on real processes, each starting from the outage. Every run that recovered had all 50 keys, and accepted a put.

| step | recovered |
|---|---|
| Stop the drained node and its empty successor, and `declare-lost` both | 7 of 7 |
| Stop the drained node, and `declare-lost` only it | 0 of 2 after one declaration, 2 of 2 after a second |
| Empty the drained node | 0 of 1 |

Neither declared node has data of the group, so it loses only what the restore did.
Where the rollback was reported instead, `accept-rollback` made all keys readable in 4 of 4 runs.
