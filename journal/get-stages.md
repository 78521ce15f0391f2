# What a slow get waits for

## Problem

`writes` passed 12,000 to 15,000/s where 33871786 passed 19,500, a preload took 30 to 40% longer, and memory had grown ([full-size-scores](full-size-scores.md)). The suspects were all on the leader.

## Method

`experiments/get-stages/stages.patch` (against a0405238) stamps each streamed get at 11 points in the gateway and the leader, and has switches that a running cluster follows. `run-slots.py` alternates them in slots of 4 s.
Two or three clusters ran at once on an idle machine with 32 cores, on 8 each. Steal time was at most 0.1% unless stated, and no answer was wrong. A compaction moves a slot's control CPU time by up to half, so a cost below 10% is not resolved.

## The steps

Mean ms in one ordinary slot of each workload, before the changes. The wait for the poll counts from the previous poll, so it is about twice too long.

| | poll | admission | round | to the leader | leader | back | terms | resume | fetch | write |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `writes` at 19,000/s, all gets | 2.0 | 0.4 | 0.2 | 0.3 | 0.2 | 0.3 | 0.1 | 0.2 | 0.2 | 0.2 |
| p98 to p99.7 | 3.2 | 1.1 | 0.5 | 0.7 | 0.3 | 0.9 | 0.5 | 0.7 | 1.2 | 0.5 |
| `small` at 88,000/s, 1 million keys, all gets | 1.3 | 0.4 | 0.2 | 0.3 | 0.2 | 0.4 | 0.1 | 0.3 | 0 | 0.4 |
| p98 to p99.7 | 2.4 | 1.1 | 0.6 | 0.7 | 0.6 | 0.7 | 0.3 | 0.7 | 0 | 1.1 |

**The suspects were wrong.** The leader's lookup and the terms take about 1 ms of a slow get. Every step grows alike, and most of them are in the gateway's loop.
The slots that failed badly had another cause: a p99 of 50 to 150 ms, while the gateway saw its slowest gets take 20. A timeline in steps of 10 ms showed an idle gateway that received nothing for 40 ms, and then 2 MB.
**So the client stalled,** and its backlog then overloaded the burst.

## Changes

| change | evidence | own gain |
|---|---|---|
| **A round leaves at 128 bodies,** in place of a shorter interval from 12,000 writes/s on | The preload's 512 writers shared one round, so its steps never overlapped, and half of the cores were idle. | Preload of `writes`: 46 s to 30, side by side, with the next row and less headroom. Of `small` with 1 million keys, alone but in separate runs: 76 and 81 s to 62. CPU time was within 5%. |
| **Gets overtake the puts of a round** (`eventloop/deferred.go`) | Hundreds of puts wake together, and a runner polled only after the last. | Weak. At 19,000 and 21,000/s over three runs, 0 of 13 slots passed with neither change, 1 of 11 with this, 1 of 11 with full rounds, and 3 of 11 with both. The client's stalls failed most of them. |
| **The load generator has 1 GiB of heap headroom** | Its collections stopped its requests. | Its lag's p99 in 6 alternating pairs of `writes`: 88, 1, 31, 1, 1 and 14 ms, against 1, 1, 7, 1, 1 and 1 without collections; 0 and 3 slots passed. No gain on `small`. **This corrects the measurement, and makes no server faster.** |
| **Clients avoid BBR on a local network,** as the nodes did (`platform/congestion`) | `ss` showed 196 KB unsent, at most one packet in flight, and estimates of 15 to 124 Mbit/s on loopback. The gateway reads in rounds, so it acknowledges late. | Not shown: the stalls continued until the row above. |
| **Queues request no huge pages,** nor does a heap that has them | In traces, `madvise` waited up to 20 ms for the prefaulter, under the stream's mutex. | That wait is gone from the traces. No effect on p99 was shown. |
| **Heap headroom** of 100% on control nodes in place of 150, and 60% on storage nodes in place of 100 | At equal work, the live heaps were 735 and 112 MB against 692 and 111 in 33871786. Headroom multiplies that difference, and the storage nodes' 30% probably came from a run with more writes. | With 60% and 50%, side by side: 2,178 to 1,588 MiB and 452 to 383, with no visible cost in CPU time. |

With the generator corrected, two pairs of clusters then ran 7 slots of `writes` at 21,000/s over streams. The rows of a pair ran side by side.

| | preload, s | slots that passed | get p99, ms: median, worst | put p99, median | operations per CPU-second, median |
|---|--:|--:|---|--:|--:|
| neither full rounds nor deferral | 38 | 3 | 10.4, 16.6 | 47 | 7,689 |
| both | 23 | 6 | 9.5, 12.0 | 34 | 6,977 |
| only full rounds | 35 | 2 | 11.9, 27.0 | 40 | 6,581 |
| both | 30 | 1 | 11.5, 23.8 | 40 | 6,400 |

So much of the regression in the passing rate was in the client. Full rounds buy latency for about 5% of the CPU time (the means). **Deferral shows no gain for gets,** and stays only for the preload, on the evidence of one pair.
The same build passed 6 and 1 slots, so 21,000/s is at the limit.

## Together

1cd8a207 on `writes`, one cluster for each column, with 9 slots in the order 12.5, 15.6, 19.5, 15.6, 19.5, 15.6, 19.5, 24.4 and 19.5 thousand a second. The first two columns ran side by side.

| | 33871786, HTTP | HTTP | streams |
|---|---|---|---|
| preload, s | 33 | 29 | 24 |
| get p99 at 15,600/s, ms | 6.9, 7.5, 7.7 | 7.9, 8.6, 8.1 | 6.5, 9.1, 8.0 |
| at 19,500/s | 7.8, 8.0, 7.8, 8.6 | **10.6**, 9.4, 8.8, **14.1** | 7.7, 8.8, 7.7, **10.6** |
| at 24,400/s | **11.1** | 9.0 | 9.3 |
| put p99 at 19,500/s, ms | 41 to 42 | 36 to 51 | 32 to 37 |
| operations per CPU-second at 19,500/s | 6,049, 6,228, 6,058, 4,903 | 6,077, 5,734, 6,460, 6,410 | 8,071, 7,617, 7,835, 7,071 |
| largest gateway, control and storage process, MiB | 1,630; 1,942; 329 | 1,653; 1,595; 301 | 1,631; 1,635; 302 |
| client, µs | 86 | 92 | 70 |

The highest passing rate, the preload and the memory are back. Over HTTP the get p99 is still about 1 ms above the release's. **`writes` is at 1.0 times over HTTP and 1.3 over streams, where the target is 2.**
The streams ran beside another streamed cluster, which may flatter them. Half of the cost is in the control nodes ([index-write-cost](index-write-cost.md)).

`small` with all 3 million keys, one run of each, side by side. Cells are as in [full-size-scores](full-size-scores.md), in the order of the slots.

| | preload, s | slots | largest processes at the end, MiB |
|---|--:|---|---|
| 33871786, HTTP | 160 | 30- 8,303 (6.5, 75); 44- 11,909 (5.9, 72); 55- 11,445 (7.7, 114); 68- 12,500 (8.4, 108); four more misses for puts; 55+ **12,184** | 1,486; 2,364; 661 |
| streams | 143 | 30+ 10,957 (7.0, 20); 56+ 19,944; 70+ **23,148**; 88- 22,434 (20, 51); 110- 22,136 (21, 49); 70- 19,498 (12, 47); 88- 18,140 (35, 68); 110- 22,951 (118, 136); 137- overloaded | 1,675; 2,371; 609 |

**That score has not moved:** 1.9 times, where the target is 3, at about 55% of saturation. The get p99 at 30,000/s is not halved. The gateway's memory is from after its overload.

## What lost

| option | result |
|---|---|
| Rounds of 8 ms at any load | Passed 1 of 2 slots each of `writes` and `small`, against 0 of 2. It cost up to 14% in operations per CPU-second. |
| 3 or 4 threads per control node | No consistent difference in more than 10 slots. |
| Another runner from a backlog of 250 or 400 µs in place of 1 ms | `small` at 88,000/s: 2 of 8 slots passed against 0 of 8, but the gateway took 18 µs in place of 16, so the score would fall. |
| Half as many runners | 8 of 9 slots passed either way, side by side. |
| Polls every 1 ms at any rate | The wait for the poll fell by 0.7 ms. Not kept, because low rates would pay for twice the rounds. |
| Populating the heap up to the collector's goal (`prefault-to-goal.patch`, against 1cd8a207) | The guess was that a burst overtakes the prefaulter. 1 of 11 slots passed against 0 of 12. |

## What is left

- `small` at 88,000/s still has stalls of 20 to 60 ms in about a third of its slots. The gateway's collections mark for 12 to 29 ms on all its threads, and traces show runners that wait for the stream's mutex.
- The gateway's prefaulter takes up to 13% of a core, and the control nodes' 9% of their CPU time, while their heaps grow. Short runs charge that to the requests.
- The root group's long applies were not examined again.
