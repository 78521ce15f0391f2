# Idle CPU of 630 processes

## Problem

600 storage and 30 control nodes idled at 1.5 to 1.7 cores, and the target is 1. The guess was Raft ticks and heartbeats, which cannot be slowed
without slowing failover and failure detection.

## Cause

Counting messages gave another answer. The hourly audit took one placement group at a time: 16,384 × 3 members / 3,600 s is 14 passes a second, and each
asks all 30 index groups. Each of those 410 calls a second needs a read barrier, about 10 messages on a follower. That is 5,000 messages a second, against 1,200 each for
Raft heartbeats and storage heartbeats. The calls went to random replicas, so TLS handshakes took another 10% of the control nodes' profile.

## Decision

A node now audits all of its placement groups together, at a phase of the interval that follows from its id. The reconciler already shares calls between up to 64 passes.
The references listed per hour are the same, and no timer changed. The price is a burst: each node lists and collects once an hour, and not a little every minute.
[The throttle](background-work.md) bounds that burst.

| cores, on a machine with a load average of 47 to 85; one run each | control | storage | total | context switches per second |
|---|--:|--:|--:|--:|
| By placement group, 30 s after the start | 1.16 | 0.55 | 1.71 | 22,300 |
| The same, 2 minutes later | 1.05 | 0.46 | 1.52 | 19,200 |
| By node | 0.40 | 0.35 | 0.76 | 11,800 |

On a quiet machine, by node took 0.53 cores; the old version was not run there.

Not built, since the target is met: fences once a minute while nothing is written (they come every 10 s, with two map changes each), a longer map poll, and heartbeats on a common grid.

With cells and node connections on the event loop, 600 storage nodes, 30 control nodes and 4 gateways without keys idled at 0.36 + 0.36 + 0.03 = 0.75 cores (30 s on busy cores, one run), and at 0.44 with 150 storage nodes on quiet ones.
The profile is spread over the wakeups of heartbeats and ticks, so no timer was changed.

At a load average of about 60, alternating runs of 40 s gave 0.89 and 0.94 cores for 897f00c, and 1.01, 1.05 and 1.02 for 971738d. The control nodes' memory rose from 2.2 to 3.8 GiB. Neither increase was traced to a change.
On a quiet machine, 35308bf took 0.98, 1.52 and 1.11 cores in three consecutive periods of 15 s, from 30 s after its start.
