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
Not tried: fewer index leaders.

In the 5-minute run the median second's get p99 rose from 142 ms in the first minute to 319 ms in the last. A profile showed 0.66 CPU seconds of garbage collection every 10 s,
with 4.9 million objects on a gateway's heap. The body cache's growth is the probable cause; that was not tested.

### The network's share

`scripts/scale/probe-network` forwards 256 bytes along the hops of a get that misses the cache, and does nothing else. With 12 gateways and no other load:

| messages/s per gateway | p50 | p99, range of 4 clients |
|--:|--:|--:|
| 67 | 6.7 to 8.0 ms | 13 to 14 ms |
| 1,333 | 5.3 to 7.2 ms | 14 to 18 ms |
| 5,333 | 7.2 to 10.1 ms | 21 to 25 ms |

So this network misses the limit when it is idle. Beside real load the probe has 70 to 90% of a get's p99. But the load's own packets cause that queueing, so their number is ours to reduce.
The servers ran at nice 5 in these runs, to favor the tunnel; its effect was not measured apart.

### Fewer packets

The pacer starts at about 11 lookups per poll. At 6,400 requests/s per gateway it never did, and nearly every get was a round of three messages.

| at 320,000/s, 6 million keys, one run each on the same machines | control packets/s, in | gateway packets/s, in and out | gateway cores | get p50 and p99 |
|---|--:|--:|--:|--:|
| before | 512,000 | 2.50 million | 50 | 49 and 127 ms |
| rounds one round trip apart; a node's two calls adjacent | 307,000 | 2.12 million | 46 | 37 and 113 ms |
| and each tenant on 5 of the 50 gateways (62 million keys, later) | 303,000 | 1.62 million | 45 | 14 and 63 ms |

The second build also had unrelated changes. On 12 gateways the pacing halved the control nodes' packets, and the hosts' stolen time hid any change of latency.
The interval follows the measured round trip, so it grows with congestion and is off on loopback. ReadIndex for small rounds was not built: by calculation it saves as many messages, and adds 1.5 round trips where pacing adds 0.5.
Terms inside the lookup's response would let one slow leader delay other groups. What remains is the fetch: with 600 nodes it shares no message, and costs a third packet for the delayed acknowledgement.
Only cache hits remove it, which is why routing by tenant gains most.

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
The two changes were not measured apart. In the next three overloads of a new leader, errors ended within 11 s or did not occur.

The first rolling restart, which included the gateways, had about 0.1% errors. Its reports were deleted before they were fetched, so their cause is unknown.

The failures after a lost domain, and a third fault that the next rolling restart found, are in [cold-leaders.md](cold-leaders.md).

## A storm listed each reference 13 times

With 10 million bodies on the lost node, the control nodes listed 131 million references and their CPU time doubled. The traffic had two humps.
Gateways reported damage for every put that skipped the dead member, and the last reports arrived after its replacement, so each placement group was reconciled a second time.
In both rounds all three members listed before the fence and again after it.

A skipped member is no longer reported: its return or replacement has a later epoch than the put. Only a member that may lack bodies lists before the fence. That makes 4 lists by calculation.
Making every repair wait up to 2 s for its fence would have made 3, but it delays the copy of a group that has one left, and was dropped. The two changes were not measured apart.

## The storms repeated

The cluster of 21 storage nodes again, with 512 placement groups in place of 128. Each row is one run, and the last three ran on different machines. The latencies are the median second's.

| storm | references listed | decision to all copies | control cores before, during | extra CPU seconds | get p99 before, during, after |
|---|--:|--:|--:|--:|--:|
| 29 GB | 1.4 million | 24 s | 2.10, 2.05 | none | 35, 34, 36 ms |
| 10 million bodies | 38 million | 15 s | 3.22, 4.86 | 25 | 25, 43, 37 ms |
| the same again | 50 million | 22 s | 2.92, 4.27 | 30 | 38, 37, 36 ms |
| the same, and repairs wait for the fence | 32 million | 17 s | 3.07, 4.59 | 26 | 31, 51, 47 ms |

So the calculated 4 lists were 3.8 to 5. Whether a member lists before the fence depends on how many batches it claims in the first second, and probably also on damage reports for the puts that were in flight to the dead node.
A repair now waits up to 3 s for its fence if the group has one previous member and all members are up. That answers the earlier objection, since a last copy is still pulled at once.
The count fell as calculated. The CPU time did not show it: processors differ more between runs than the gain.

A leader's profile had 2.9 s of scans in 10 s of the storm, and 2.2 s more in total than before it. Garbage collection took 0.17 s and encryption 0.2 s. Within a scan, a sixth is system calls and
the rest is spread over Pebble's iterators, so no local fix remains. The target of 10% allows this cluster 9 CPU seconds in 30 s, which is one list at a pace that just meets the deadline.

| option | judgement |
|---|---|
| Keep a scan's result for the other two members | Not built. They would have to ask the same replica at about the same time, and a list would no longer follow its own read barrier. |
| Members compare digests | Not built. The index would still scan to compute its digest, or every write would have to maintain one. |
| Slow the repair to 30 s | Not built. The same work would still be 28% (calculated). |

Two guesses about latency were that replies of 4 MiB block a leader's tunnel, and that scans should avoid leaders. Each cell is the median second's get p99 in 8 s of a `certkv reconcile` (30 million references), alternately on one cluster:

| no scan | as built | replies of 128 KiB | nodes that lead no group first |
|--:|--:|--:|--:|
| 21 ms | 25 and 32 ms | 26 and 26 ms | 30 and 31 ms |

Neither gained more than the drift, and both were dropped (`experiments/background-work/scan-switches.patch`, against 456bf10). Beyond 6 control nodes every node leads a group by default, so the second could not help there.

One generator of the 29 GB run had a p99 of 2 s before the fault, just after `certkv status` had started on its machine. The later runs observed from a storage machine, and had no such peak.

## A healed partition started a repair

A silent domain waits four times the repair delay. When a partition healed after 25 s with a delay of 8 s, the first node to return ended the domain's silence, and the nodes that were a second later were declared dead:
5,300 placement groups moved for nothing. A node now counts as silent for this purpose until it has been back for 10 s. Only the scheduler's test has run that.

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
  At 158,000 puts/s the storage machines were saturated and up to 5 nodes were suspect at a time; all recovered within 15 s of the end.
- One control machine disappeared about 9 s after the power loss run restarted it. The other control nodes stayed under 1.7 GB, so memory exhaustion is unlikely, but its log is gone.
- In two rolling restarts that included the 50 gateways, 5,683 and 5,906 requests had their connection reset after about 2 s, mostly in seconds with a high p99. 10 gateways alone restarted without one. The causes are in [gateway-shutdown.md](gateway-shutdown.md#resets-under-load).
- Graceful shutdown of a busy control node took 0.3 to 4.3 s, after it had handed over leadership within 40 ms in the one log that was read.
- The first storm destroyed a machine with 10 nodes, because one node holds 300,000 bodies only with 60 million keys. Its control CPU rose by 11%, with ten times the placement groups of one node.
- A large `--capacity` makes one node of a small cluster a member of nearly every placement group, which gives it 27 GB or 10 million bodies cheaply.

## Placement group count

The guess was that more groups are safer, because repair is faster. In the simulation, losses from independent failures are flat from 8,192 groups on, since the number of exposed groups
grows as fast as the exposure shrinks, while correlated losses grow in proportion. So the right count is the smallest that meets the repair time: 16,384. docs/capacity.md has the table.

## The second round

[scale-0.1.0.md](scale-0.1.0.md) has the figures of the release. The runs below used 388 core-hours.

**Before cells had affinity and the leader's value cache.** 27 machines (6 control, 12 with 10 storage nodes each, 6 gateways), `small` with 1 million keys, one run each:

| rate | 0.1.0: µs per request, gateway + control + storage | with only the gateway's event loop | gateway packets |
|--:|---|---|--:|
| 6,000/s | 512 + 244 + 159 | 552 + 242 + 165 | 9.2 and 9.6 |
| 36,000/s | 158 + 49 + 99 | 142 + 57 + 109 | 4.4 and 4.4 |

The loop alone gained nothing on separate machines. That profile led to the node connections on the loop ([event-loop.md](event-loop.md)).

**Full size.** [docs/scale.md](../docs/scale.md) has the results. Against 0.1.0's 141 + 74 + 141 µs, which were measured on other machines, the gateway halved.
**Wrong guess:** that removing the storage hop of gets would remove most of the storage cost. Storage packets fell to 0.7 per request, but an unbatched store costs about 500 µs:
19% the runtime's monitor thread, 16% fdatasync, 13% handoffs, 9% the check of the segment's path. [segment-write-path.md](segment-write-path.md) has what was changed afterwards; that was not run at full size.

A first attempt at 1,000,000/s reached 755,000 with 4,096 connections per generator, and 866,000 with 1,792. A generator keeps a connection per worker and gateway, and both
sides were limited to 20,000 open files. The same limit was reached in the rolling restart, which also overlapped storage machines of different domains. Its collapse was not diagnosed further.

**Three faults appeared only here.**

| fault | cause | entry |
|---|---|---|
| A preload of large values fell from 6,000 to 0 puts/s, while storage nodes kept receiving 90 MB/s | calls timed out and were repeated while their frames stayed queued | [put-overload.md](put-overload.md) |
| The 30-minute run from disk never recovered from a slowdown in minute 12, when 164 other machines were started | every fetch hedged | [hedge-budget.md](hedge-budget.md) |
| 11 of 12 storage nodes with 26 million bodies and 8 GiB ran out of memory | By reading: a pass whose lists had timed out weighed nothing, so the next batch took 64 placement groups of 400,000 references. | Batches no longer grow after an incomplete pass. The repeat, from a different state, finished its reconciliation on all 12. |

Get p99 of the median second in the run from disk, by minute until the overload: 114, 139, 118, 249, 202, 132, 266, 262, 238, 148, 134 and 182 ms.

| rate from disk, 8 s each | µs per request: gateway + control + storage | small get p50 and p99, ms |
|--:|---|--:|
| 2,000/s | 669 + 717 + 549 | 11 and 37 |
| 5,000/s | 465 + 327 + 390 | 17 and 74 |
| 9,000/s | 259 + 190 + 308 | 22 and 96 |
| 14,000/s | 211 + 148 + 245 | 69 and 408 |

**The large index.** 150 million keys filled the 24 GB disks of the three nodes that hold all three groups. A second fill was refused by the new checksum of the loaded records, which the filler had bypassed.

## The third round

These runs used about 257 core-hours. [docs/scale.md](../docs/scale.md) has the results of `81b8cae`. The second round's, on other machines with 4 cores each, were
70 + 56 + 101 µs and 3.7 packets per request with affinity, a get p99 of 56 ms, and 196,000, 390,000 and 866,000 requests/s on the three sizes.

**A tenth of the size** (6 control nodes, 60 storage nodes, 5 gateways; `897f00c` with the descriptor fixes) has the same load per storage node and gateway:

| rate | µs per request: gateway + control + storage | gateway packets | get p99 | the probe's p99 |
|--:|---|--:|--:|--:|
| 1,000/s | 384 + 659 + 154 | 11.2 | 12.2 ms | 8.4 ms |
| 4,000/s | 260 + 369 + 103 | 9.5 | 10.9 ms | 7.7 ms |
| 10,000/s | 167 + 243 + 84 | 7.6 | 17.4 ms | 9.4 ms |
| 32,000/s | 54 + 51 + 41 | 3.1 | 17.9 ms | 11.1 ms |

At 32,000/s, get p99 was back at 18 to 27 ms two seconds after the loss of a storage node, a leader, a gateway and a domain. A cold gateway cost one second at 80 ms. A restart of all nodes failed no request, and its worst second had 171 ms.
No call of the Go clients failed. **Wrong guess:** that this predicts the full size. A leader's packets grow with the number of gateways that reach it, and faults end affinity.

**Storage gained nothing at full size.** Its processes fell from 101 to 61 µs, but their machines' kernel workers took 44, of which about 7 belong to the tunnel (estimated from the gateways' 10 µs per packet). The workers were not recorded before.
[segment-write-path.md](segment-write-path.md#on-separate-machines) has two further attempts.

**Wrong guess:** that clock offsets, which reached 77 ms, kept the gateways' rounds from sharing fsyncs. Setting the clocks to within a round trip changed nothing at full size:

| clocks, in this order | µs per request | storage kernel workers | gateway packets | get p99 |
|---|---|--:|--:|--:|
| as found | 69 + 47 + 62 | 47 | 3.7 | 377 ms |
| set | 72 + 47 + 61 | 44 | 4.0 | 502 ms |
| as found | 74 + 46 + 62 | 47 | 4.2 | 250 ms |

**Latency.** The hosts stole 39 cores in all, and the generators' own schedule lag had a p99 of 75 ms. Two storage nodes counted as dead at the start of that run, without an injected fault.
The run cannot separate this noise from any regression since the second round, or from the control machines' 3 cores in place of 4.

**The highest rate.** Each cluster ran cold, and then warm. Nearly all failures were requests that a generator never sent.

| server machines | offered per second | correct per second | gateway hits | get p50 |
|--:|--:|--:|--:|--:|
| 28 | 200,000; 260,000 | 200,000; 241,000 | 96%; 92% | 27 ms; 49 ms |
| 56 | 400,000; 520,000 | 398,000; 464,000 | 92%; 89% | 53 ms; 1.6 s |
| 140, after the faults | 1,000,000; 1,300,000 | 527,000; 1,052,000 | 80%; 88% | over 15 s; 3.2 s |
| 140, a new cluster | 1,000,000; 1,000,000 | 588,000; 974,000 | 79%; 89% | over 15 s; 131 ms |

**Faults.** `scale/third-*.csv` have each second. With the [descriptors](descriptor-limit.md) fixed, no gateway had over 8,023 open at the end of the rolling restart, which took a domain every 12 s.
One restarted leader lost its quorum in three groups, which failed 18,000 requests in 8 s. The generator with the largest tenant never made up that backlog, and left 113,000 unsent.

In the repair of a domain (repair delay 3 s; 25 MiB/s per node, since ten share a disk), 500 storage nodes listed references while 13 groups replaced a voter. Control CPU rose from 16.6 to about 23 cores.
The busiest control machines received up to 36,000 packets/s, leaders stepped down about 37 times, and after 41 s only 43 of 8,229 placement groups had finished. Four calls of the Go clients failed after 36 s.
[congested-leaders.md](congested-leaders.md) has the change that followed. Not tried: a limit on concurrent repairs, or priority for Raft's packets.

**Simulation.** 40 seeds moved 165 ranges between cells, destroyed 20 nodes, and sent 4,525 requests while their preferred gateway was down, without a violation.

**Not repeated:** the index larger than memory, since the machines' disks still cannot hold 150 million keys.
