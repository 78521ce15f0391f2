# Repair: rate, sources and batches

## Problem

A dead node's copies must be rebuilt quickly without slowing requests, and no slow source or unreachable index group may stall that.

## Default rate (computed, not run at this size)

With 16,384 placement groups on 600 nodes, a node is in 82, so up to 82 destinations each pull one group from two sources.

| Case | Needed per destination |
|---|--:|
| 27 GB in 30 s on 600 nodes | 11 MB/s |
| 900 GB in 10 minutes on 600 nodes | 18 MB/s |
| 27 GB in 30 s on 6 nodes | 180 MB/s |

The default is 256 MiB/s per node and direction, and the minimum under load is an eighth of it, 32 MiB/s. So the large cluster meets its targets at the minimum.
Each body also counts 1 KiB at its destination, and [16 KiB](#small-bodies-took-all-of-a-disks-operations) at its source. An emptied node that pulls everything itself needs 100 s for 27 GB.

## Backing off

Every 250 ms of background work, the share is halved if the mean service time of small reads or writes exceeds 1.25 times its baseline plus an allowance, and otherwise grows by an eighth.

Rebuild of an emptied node with 100,000 bodies (250 MB) on 6 nodes, until no placement group was degraded, under 5,000 to 10,000 requests/s.
These are single runs on 16 cores shared with other work (load average 55 to 75), so they show no more than a tendency.

| Allowance | Time | Share during the rebuild |
|---|--:|---|
| 0.25 ms for reads and writes | 13.2 s, 4.3 s | not recorded; 0.25 to 0.66 |
| 0.5 ms for reads, 2 ms for writes (chosen) | 2.1 s | 0.63 to 1 |

The larger allowance is reasoned: the store spaces group commits by up to 2 ms when writers are concurrent, so repair's own writes could look like overload.
The 13.2 s is probably not the allowance's doing: in later runs, one or two placement groups stayed degraded for up to 10 s after the copying had ended,
until the root group's next reconciliation for failed writes.
No request failed in the first run; the others were not checked for it. The effect on p99 was within the noise of the machine, and remains to be measured on separate hosts.

## Sources

Each fetch of up to 1 MiB goes to the source with the fewest bytes in flight, so a slow source gets few. One that fails is avoided for 10 s.
With one source paused by SIGSTOP, an emptied node had 101,000 of its 102,000 bodies after 3 s. Hedging was not built: it doubles the traffic when the network is the limit.

A source at its limit answers "deferred" after 500 ms. If it queued the request, a low rate would look like a dead source, and intact bodies would be reported as missing.
Before such a report, a pass asks even the sources that are down, and reads a fresh list.

## Lists

A batch of up to 64 placement groups shares one call per index group. Its length adapts to about 260,000 references or 1 GiB to pull, which bounds memory and the delay of a more urgent order.
An audit lists only after its fence, which halves its scans; a repair lists before and after. Members do not share scans or compare digests.

Only one call at a time waits for a group that has failed. The timeout first doubled with the group's failures, which would have made a new repair wait 32 s during a long outage.
It now doubles with the failures of the order.

## Idle cost

An idle node wakes three times a second: to send a heartbeat, for its response, and for the map poll. With 120 nodes on a loaded machine that took 0.93 to 0.94 ms of CPU per second and node
with `GOMAXPROCS=2`, and 0.63 to 0.67 ms with 1 (two alternating runs each). The system calls of an idle node are almost all the Go runtime's thread wakeups.

## Small bodies took all of a disk's operations

Once reads bypassed the page cache, each repaired body cost a disk read. At 1 KiB per body, even the minimum rate allowed 32,000 reads/s, and the virtual disks serve 21,500.
With 4 nodes on each disk, put p99 rose from 65 to 700 ms, and healthy nodes became suspect. A source now counts 16 KiB per body, which allows 2,000 to 16,000 reads/s.

One of 6 storage machines with 10 million bodies of 8 bytes is killed at 32,000 requests/s. One run each; before the kill, a typical second had a get p99 of 25 to 35 ms and a put p99 of 50 to 65 ms.

| a source counts per body | its reads/s | get p99 of a typical second | put p99 |
|--:|--:|--:|--:|
| 1 KiB | 21,500 | 70 ms | 290 ms |
| 16 KiB | 12,000 to 16,600 | 24 ms | 52 ms |

A body of 90 KB now counts 16% more at its source. Not built: reading neighboring records together, which needs pulls in the order of the source's segments, not of hashes.
