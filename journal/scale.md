# Running at 600 nodes

## Problem

Nothing had run on separate machines, or with more than a dozen busy processes. docs/scale.md has the setup and the results; this is what went wrong on the way.
Machine time allowed one run per variant, so no comparison below is an alternating series.

## Latency was the network's

With 20 gateways, 320,000 requests/s had a get p50 of 117 ms, although no machine used much over half of its cores. The first guess was the gateway's pacing or a lock.
But a gateway's own mean for reads was 15 ms, and a TCP connection attempt to a closed port, which only the kernel answers, took 7 to 15 ms under load and 2 ms without.
A gateway sends about 4.5 packets per request at this size, and its machine's tunnel queues from about 20,000 packets/s.

| gateways, generators | get p50 and p99 at 320,000/s | gateway cores |
|---|--:|--:|
| 20, 10 | 117 and 268 ms | 48 |
| 50, 20 | 52 and 189 ms | 62 |

More gateways would shorten their queues and lengthen those of the control nodes, because lookups stop sharing messages: 50 gateways and 30 groups leave about 200 lookups/s per pair.
Not tried: fewer index leaders, and routing each tenant to a few gateways, which would raise both the batch sizes and the cache hits.

In the 5-minute run the median second's get p99 rose from 142 ms in the first minute to 319 ms in the last. A profile showed 0.66 CPU seconds of garbage collection every 10 s,
with 4.9 million objects on a gateway's heap. The body cache's growth is the probable cause; that was not tested.

## Reference scans collapsed under their own retries

In a rolling restart of 600 storage nodes, none finished reconciling until about 55 s after the last one had restarted. One node had 689 unfinished passes and 61 done.
A scan queue held 8,192 jobs, callers gave up after 4 s, and the workers ran the abandoned jobs. One failed group also discarded the other 29 groups' answers.
It recovered only when the timeouts had doubled far enough.

| | last restart to no degraded group |
|---|--:|
| Long queue, timeouts | 103 s |
| 16 queued scans per worker; others are refused as busy, and the pass waits for that group alone | 13 s |

A longer timeout was rejected: it delays repair when a group is really down. Urgent repairs still have no priority over audits in this queue.

## Expiring requests failed their batches

In the second rolling restart, 1.3% of requests failed, in episodes of 27 s and 99 s. The errors named a full lookup queue on a slow machine that had just become a leader.
That explained the start, but not the second episode, in which the node used one core and served only half of its usual lookups. Another error gave the cause: "no response within 1ms".

A batch takes the earliest deadline of its items. Once some requests had retried for 9 s, nearly every batch held one with a millisecond left, failed, and aged the others.
Each request also retried every 20 ms, so the gateways made 1.2 million retries per second for a group that normally sees 10,000 lookups.

Now a call to a leader gets at least 500 ms, and the retry delay is an eighth of the request's age. The answer timeout fell from 9.5 s to 9 s to make room.
The two changes were not measured apart. In the next three overloads of a new leader, errors ended within 11 s or did not occur. The rolling restart itself was not repeated.

The first rolling restart, which included the gateways, had about 0.1% errors. Its reports were deleted before they were fetched, so their cause is unknown.

## Cold leaders (open)

After a failover the head cache and the block cache are empty, and these machines kept little in the page cache. A control machine used 2.3 of its 4 cores before, and 3.2 during the overload.

| lookup workers on 4 cores | fault | errors | get p99 at worst | p99 back after |
|---|---|--:|--:|--:|
| 4 | domain cut off | 21,064 | over 9 s | 20 s |
| 32 (adopted) | domain destroyed | 0 | 7.7 s | 13 s |
| 32 | three leader changes as that repair began | 96,747 | over 15 s | 28 s |

The runs differ in more than the worker count, so its gain is not shown; it stays because the workers wait for the disk. No profile caught the overload.
In the third row, two nodes that had each gained leaderships lost them again, just as scans and snapshots began. Options, not built:
warm the next leader's cache with a sample of the lookups; hold leader balancing while a repair runs; bound the lookup queue by waiting time.

## Large uploads never finished

Five of eight generators failed to preload `large`: some puts got 503 for a minute. A member refused an upload whose epoch was below the floor, and discarded it.
The gateway reported that as damage, which caused a fence, which overtook the next upload. With several epochs per second, any upload that took over a second failed forever.

A member now stores a stale upload of 256 KiB or more, pinned at its map's epoch, and still gives no receipt. The gateway renews it without the bytes.
To the collector this is a put at the current epoch that never commits. A longer fence delay was rejected, because it only moves the threshold and slows every repair.

| | preload |
|---|---|
| Before: 72 GB on 23 nodes | 5 of 8 generators failed, the others took 100 to 114 s |
| After: 61 GB on 20 nodes | all finished in 50 to 58 s |

The first large storm ran while the failed preloads repeated, saw failed requests and took 64 s; it was discarded for that. In the second, about 77 groups, one node's worth,
were degraded before the fault, probably because one slow machine kept failing third writes.

## Other observations

- A preload at 120,000 puts/s made 111 storage nodes suspect in turn. A put waits for two of three members, so nothing slows writers down for the slowest machines. All recovered 55 s after the load ended.
- One control machine disappeared about 9 s after the power loss run restarted it. The other control nodes stayed under 1.7 GB, so memory exhaustion is unlikely, but its log is gone.
- Graceful shutdown of a busy control node took 0.3 to 4.3 s, after it had handed over leadership within 40 ms in the one log that was read.
- No node could hold 300,000 bodies without 60 million keys, so the storm destroyed a machine with 10 nodes. That has ten times the placement groups of one node, and also ten times the destinations.

## Placement group count

The guess was that more groups are safer, because repair is faster. In the simulation, losses from independent failures are flat from 8,192 groups on, since the number of exposed groups
grows as fast as the exposure shrinks, while correlated losses grow in proportion. So the right count is the smallest that meets the repair time: 16,384. docs/capacity.md has the table.
