# A node that removed its replica after the backup blocks the restored group

`removed_replica_blocks_restored_group`. Found by an independent model tester of recovery. Fixed for 5 voters (`removed_replica_stays_recovering`). **Open for 3.**

## Symptom

A replica left a node after the backup. The group's current voters were restored, and that node started on its newest disk.
With 3 voters there was no root leader and no rollback report. With 5, `accept-rollback` worked, but the node stayed `recovering`. No answer was wrong.

## Cause

The restored membership contains a replica id that the node's removal record forbids (`Host.checkStart`), and nothing assigns a new id.
With 3 voters, the two others need that replica's report to rejoin. There the node logs no refusal, probably because its map of the discarded history has the higher epoch and assigns it nothing.

## Fix for a group that has a leader

The node names the refused id in its heartbeats. Once the history is confirmed, the root leader replaces that voter by another node, or else drops it, after which the node joins under a new id.
It uses the existing changes of voters, so no log entry is new, and the removed id never runs again.

**Cost.** Without a spare node the group has 4 voters until the node has joined again, and no more than 4 were running before.

**Tests.** `TestNodeReportsAnAssignedReplicaThatItHasRemoved` and `TestRefusedVoterIsReplacedOnceTheHistoryIsConfirmed`.

## Why 3 voters must wait

They have no leader that could assign a new id, and both other ways lose acknowledged writes within the fault model.
Let A be replaced by D while B is down, and then let only C roll back to before the change. B and C are now in the same state as two restored voters, but D holds committed entries.

- Starting the removed id again, empty. In the rejoin model, that schedule then elects B, which lacks committed entries. If A stays deleted, nothing is lost.
  The confirmation of [empty replicas](../consensus-rejoin.md#empty-replicas) does not help, because both other voters report the old membership.
- Rejoining without A's report elects B in the same way. This was not run.

So only an operator can tell that D's data is gone.

## Remedy

Runs on real processes, each starting from the outage. Every run that recovered had all 50 keys and a healthy status after `accept-rollback`.

| voters | step | recovered |
|---|---|---|
| 3 | Restore that node too | 2 of 2 |
| 3 | Empty that node | 0 of 2 |
| 3 | Empty that node, and restart the others | 0 of 2 |
| 3 | Stop all, empty that node and its successor, and restore the others again | 2 of 2 |

With 3 voters, emptying is too late once the node has run beside the restored ones, presumably because they have stored its map.
