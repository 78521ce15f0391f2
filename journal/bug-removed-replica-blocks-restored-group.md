# A node that removed its replica after the backup blocks the restored group

`removed_replica_blocks_restored_group`. Found by an independent model tester of recovery. **Open.**

## Symptom

A replica left a node after the backup. The group's current voters were restored, and that node started on its newest disk.
With 3 voters there was no root leader and no rollback report. With 5, `accept-rollback` worked, but the node stayed `recovering`. No answer was wrong.

## Cause

The restored membership contains a replica id that the node's removal record forbids (`Host.checkStart`), and nothing assigns a new id.
With 3 voters, the two others need that replica's report to rejoin. There the node logs no refusal, probably because its map of the discarded history has the higher epoch and assigns it nothing.

## Why no small change fixes it

No fix was built. These were rejected by reasoning:

- Starting the removed id again. The node cannot tell a restored group from a stale map with stale voters, and the removal record is what keeps it from voting with forgotten state.
  The confirmation of [empty replicas](consensus-rejoin.md#empty-replicas) assumes a single disk fault. It would also not help a node whose map assigns it nothing.
- Rejoining without its report. The two others cannot tell this from one old disk beside a lagging voter, where the third holds acknowledged writes.

Assigning a new id when a node reports a refused one looks safe, and would fix the case of 5 voters. It needs a new field in the node's report, and a leader, which 3 voters lack.

## Remedy

Runs on real processes, each starting from the outage. Every run that recovered had all 50 keys and a healthy status after `accept-rollback`.

| voters | step | recovered |
|---|---|---|
| 3 | Restore that node too | 2 of 2 |
| 3 | Empty that node | 0 of 2 |
| 3 | Empty that node, and restart the others | 0 of 2 |
| 3 | Stop all, empty that node and its successor, and restore the others again | 2 of 2 |
| 5 | After `accept-rollback`, restore that node, or empty it | 1 of 1 each |

With 3 voters, emptying is too late once the node has run beside the restored ones, presumably because they have stored its map.
