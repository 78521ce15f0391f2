# Choosing members and voters

## Problem

Every node should hold within 10% of its share by capacity, a change should move close to the minimum,
and a node's groups should have many peers so that repair runs in parallel.

## Options

Rendezvous hashing needs no state, but with about 50 groups per node its standard deviation is 14% of
the mean, and it cannot limit concurrent moves (reasoned). The map lists members anyway, so the
scheduler selects the least loaded node greedily, and keeps the best node of each domain so that a
selection costs one step per domain.

## What the simulation changed

- **Ties.** The first version broke exact ties at random. With 16 domains of unequal size, targets
  differed by rounding, so there were no ties and the same nodes came up together: a node had 45 peers
  of 100, where independent choices give about 71 (calculated). Each node now adds a random fraction of
  one group to its load.
- **Sources.** Taking groups from any node above its target moved 56 copies to fill one new node that
  needed 50, because the fullest nodes needed moves of their own afterwards. Visiting them first moves 49.
- **First voters.** Forcing each group's leader onto the next node left 30 nodes uneven by 2 replicas, so
  a new cluster began by moving voters. Leaders' own replicas are now left out of the comparison.

| change | moved | exact balance |
|---|---|---|
| 60 to 61 nodes, 1,024 groups | 49 | 50 |
| 60 to 90 nodes, 1,024 groups | 1,021 | 1,024 |
| 6 to 7 nodes, 256 groups | 107 | 109 |
| 3 to 6 nodes, 256 groups | 381 | 384 |

## Failures

- A group with fewer than 2 writable members gets only as many new ones as puts need. The others wait
  for the repair delay. With 2 of 6 storage processes killed, every group was writable after 2.7 s (one run).
- That rule alone would give a slowly restarting cluster's groups to its first nodes. A new leader
  therefore suspects no silent storage node while most are silent (15 s at most) or while they keep
  registering (60 s at most).
- Holding a flapping node out of service was rejected, since it makes healthy groups unwritable.
  The node only gets no voluntary moves, for a time that doubles with each return. 15 cycles of a node
  with 64 groups moved 442 copies; refilling it every time would move about 1,900 (calculated).
- Reports of failed writes were first limited to one reconciliation per group in 10 s. One restart
  spreads its reports over two heartbeats, so the cluster stayed degraded for 12 s. The interval now
  starts at 1 s and doubles.

## Cost

`go test -bench . ./internal/control/scheduler`, 1,000 storage nodes, 16,384 groups, on a shared AMD
EPYC, 3 iterations, without RPC or Raft: a full scan takes 5.5 ms; an idle leader uses 0.009 cores, and
0.031 during the 20 s in which it replaces a whole domain.

Real processes cost more. With 1,000 storage and 30 control nodes on 16 shared cores (load average 44,
one run), the root leader's whole process used 0.30 cores when idle, 0.29 while repairing one node that
held few bodies, and 0.38 during a pass over all groups, which took 9.8 s. In a second idle run (0.20
cores), a quarter went to writing responses and a fifth to building heartbeat orders, probably cache
misses that the benchmark's warm caches hide. Remembering which nodes have no orders would save that fifth.

## Previous members filled every disk

A soak of 27e2325 ended with all 13 storage nodes full, at live data of half their capacity, and stayed so until nodes were added. No body was lost, but some had one copy for minutes.
Four outages of several domains within 3 minutes had changed each placement group about 6 times. Every change chose a new node, and no previous member could delete anything before all three members were done.
Stored bytes rose from 14 to 41 of 43 GB. Full members were then replaced by nearly full nodes, 4,300 times in 30 s, until no member could finish and so no copy could go.

| change | effect |
|---|---|
| A repair takes a previous member that is up, if one fits | In the scheduler's test, 8 alternating outages of half the domains without any finished pass leave 7.4 holders per group. Before, each outage added over 2, to 21.6. |
| A full member is not replaced by a node that is over 80% full, if that is a previous member or the group has two | As all nodes fill in turn, a group has at most 3 previous members. The first group over the limit had 6 before. |
| Once two members are done, only the earliest previous member that is up stays | A full third member no longer holds back the others' space. Those two hold every body in two domains, and the previous member most of a third copy. Not measured by itself. |

Those three (131decb) were not enough, which only a test on real processes showed: `TestSurplusCopiesAreFreedOnFullDisks` pauses pairs of 6 nodes, 55% full, while no group can settle.
All disks filled, and the members were then nodes with partial copies, while the complete ones sat among the previous members.

| further attempt | result of that test |
|---|---|
| Replace a full member only by a node that is not full | 184 of 256 groups stayed degraded |
| Rotate through the previous members after each incomplete pass | 236 stayed degraded |
| Record which previous members had been reconciled, and return to them even if they are full | Passed with 3 seeds, in 97 to 130 s. In the slowest, each node that gained space was given all 256 groups at once, and filled again. |
| **Chosen:** the same, and a node relieves full members of few groups at a time | Passed with 6 seeds, in 83 to 128 s, all at once on one machine. The faults take about 66 s, and the recovery may take 90 s. |

A review also found that 131decb refused a filling successor as soon as a group had one previous member, which stopped repairs in a cluster that was 81% full.

Limits, all reasoned:

- The early release has a price. If one of the two members then finds a copy corrupt and cannot restore it, the other may hold the only one. The previous member that stays may have restarted with an empty disk.
- A returned member that has no space for the writes that it missed is not replaced. Its group has two complete copies until the node's other groups have moved away.
- A node whose incoming groups cannot finish relieves no further full members, so their puts can fail although it has space.
- Previous members do not collect their garbage. That would need orders and reports for nodes that are no members. If the complete holders have no space for the missed writes, the cluster still needs new capacity.
