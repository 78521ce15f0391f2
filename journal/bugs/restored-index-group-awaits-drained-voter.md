# A restored index group waits for a voter that was drained after the backup (open)

`restored_index_group_awaits_drained_voter`. Found by an independent model tester of recovery.

## Symptom

One of an index group's 3 voters was drained after the backup. All three were restored, and the root group was intact. The group had no leader, its keys got 503, and no rollback was reported.
The status advised starting voters that were running. It was a race: in some runs the group elected a leader and reported the rollback. No answer was wrong.

## Cause

The root group's map is current and does not assign the drained node, so `followAssignment` deleted its restored replica. The two others have the old membership, and need that replica's report to rejoin.

## Attempt, built and undone

`experiments/recovery/keep-unassigned-replica.patch` keeps an unassigned index replica until a peer reports a membership without it. The restored voters then elected a leader and reported the rollback, and the script passed.
While the map listed an assigned node as down, the kept replica answered no poll, because that node may hold the newest history.

An independent model tester showed with `kept_replica_overrides_successor` that the map lags a crash. If the successor had just crashed with its newest disk, the old history elected a leader, and only `accept-rollback` was offered.
Without witnesses, 20 acknowledged keys got 404. Without the patch, the group answers 503 and recovers every key once the successor starts. That is worse than the outage, so the patch was undone.
Not tried: ignoring polls until every assigned node has answered the kept replica.

The status now advises starting voters only if one is down.

## Rejected

- Rejoining without the drained voter, because the map omits it. The map's voters are then two old disks and an empty successor. They look the same if the successor's real disk still holds acknowledged writes.
- Starting the replica again: see [removed replicas](removed-replica-blocks-restored-group.md).

## Tests

The script is expected to fail, and `kept_replica_overrides_successor` passes.
