# What the root group replicates

## Problem

The root group must survive elections without forgetting that a placement group is degraded, and its
work for a failure must not grow with the number of bodies. At the target size there are 49,152
members of placement groups, and 1,000 nodes follow the map.

## Options (reasoned, not measured)

| option | why not |
|---|---|
| A "needs reconciliation" flag per member, in the map | A restart rewrites every group of the node, and each report becomes an epoch that 1,000 nodes fetch. |
| Reports only in the leader's memory | Every election reconciles the whole cluster, or forgets the degraded groups. |
| Every report in the log | A periodic pass writes 49,152 reports that change nothing. |

## Choice

Each member has one replicated number outside the map: the floor of its last counted report. The member
is reconciled if that floor has reached the group's `changed_epoch` and `damaged_epoch` and the node's
`registered_epoch` and `returned_epoch`. A restart therefore changes one record. Only a report that ends
a degraded state is proposed; periodic passes stay in memory.

`TestLogGrowthIsIndependentOfBodyCount` gets the same log bytes for a dead node with 3,000 and with
300,000 bodies, under 100 bytes per affected group. That is a simulation: its nodes only report the counts.

Three smaller decisions:

- The first placement starts reconciled, because no head can have committed before it. This saves
  49,152 passes over empty lists at the target size.
- Retention and the repair delay use a replicated sum of the leaders' monotonic time. The median wall
  clock was rejected: with 3 voters and 2 fresh samples, one clock an hour behind dates a deletion an
  hour early. Time without a root leader does not count, which can only lengthen retention.
- New tenant ids and tokens derive from a seed that the gateway repeats with each attempt. Otherwise a
  creation whose answer was lost gets 409 on the retry, and nobody ever sees the token.

## Lost voters

A root group that continues from a minority may issue epochs that other nodes have already seen with
other contents, and their maps never go back. So the declaration adds 2^22 to the epoch and the tenant
version, and marks every record as changed.
`TestRecordedLossOverridesTheStateOfLostEntries` checks a follower that saw the lost entries.

## The log's growth for a dead node, on real processes

12 storage nodes, no traffic, one node killed, and 25 s until no placement group was degraded; one run each. The root leader's log, which its index groups share,
grew by 2,073 bytes when the node held 3,247 bodies, and by 2,171 bytes when it held 328,387.
