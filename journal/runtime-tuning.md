# Runtime settings and pacing

All runs use `small` with 100,000 keys. CPU is per operation, for control + gateway + storage.

**First series**: one run per step at 30,000 operations/s on 5 cores of a slow machine, where the gateway's 2 threads were the bottleneck.
The steps are cumulative, and differences under 15% are noise.

| step | CPU, µs | get p50 / p99, ms |
|---|---|---|
| start | 58 + 44 + 21 | 137 / 338 |
| longer pacing | 61 + 47 + 18 | 201 / 363 |
| raw socket calls | 68 + 52 + 21 | 639 / 971 |
| heap headroom by role | 61 + 41 + 14 | 11 / 139 |
| huge pages | 65 + 42 + 16 | 12 / 37 |
| 3 index groups in place of 6 | 51 + 35 + 13 | 3 / 16 |

The first two steps were expected to give the most and gave nothing. The real cap was `GOMAXPROCS=2` for the gateway, with a third of the cores idle.
Huge pages were tried because switching the kernel to `always` raised saturation from 30,900 to 37,600 operations/s, in one run each.

**Second series**: a quiet 32-core machine, 8 server cores, three alternating runs.

| change | without | with | kept |
|---|---|---|---|
| Profile-guided optimization, 150,000/s | 45.5, 45.9, 45.9 µs | 44.9, 43.8, 42.9 µs | yes, 4% |
| 400 µs timer slack, storage nodes, 150,000/s | 4.4, 4.2, 4.1 µs | 3.3, 3.4, 3.5 µs | yes |
| the same, control nodes | 11.8, 11.6, 11.4 µs | 10.5, 10.5, 11.0 µs | yes |
| the same, gateway | 28.7, 28.0, 27.4 µs | 27.4, 27.5, 28.8 µs | no |
| 4 threads per control node in place of 2, get p99 at 130,000/s | 27, 23, 20 ms | 18, 23, 20 ms | no |
| 8 or 5 gateway threads in place of 6, get p99 | 18, 23, 20 ms | 21, 21, 19 and 30, 19, 15 ms | no |
| Lookups every 1 ms in place of 2, get p99 | 18, 23, 20 ms | 18, 13, 14 ms | yes, for 3% more CPU |

**The tail.** Get p99 reaches 10 ms when only 60% of the cores are busy. Garbage collection was the suspect: the gateway marks for 20 to 30 ms every 3 s.
With `GOGC=3000` p99 was no better (37 and 18 ms against 13 and 17 ms), possibly because first-touch page faults took its place. The generator's
own schedule lag had a p99 of 2 to 13 ms in the runs on the quiet machine, on idle cores of its own, so part of the tail is the virtual machine. Logging every lookup that took over 6 ms
then showed a period of exactly 100 ms: all Raft hosts tick on one grid, so all 12 followers applied their batches at once, on 8 cores. Each replica now applies a large batch
at its own offset in the tick. At 100,000/s get p99 went from 19.6, 12.7 and 25.9 ms to 14.1, 8.9 and 31.2 ms; in the last run the generator itself lagged 17 ms. That is weak evidence,
and three earlier pairs on a noisy host showed nothing. Collections of the gateway and the control nodes account for most of the longer stalls in that log.

**Pacing.** A batch's interval grows with its recent size, so a lone sequential client never waits. All pacers share one wall-clock grid, so that a
node wakes once for the batches of all groups and gateways. The price is latency at moderate concurrency: 64 closed-loop writers saw 26 ms per put
when the gateway paced commits at 8 ms in front of the leader's 16 ms. The gateway now paces them at 2 ms.

**Longer intervals, tried for the peers' mix** (three alternating runs each, 8 server cores, operations per CPU second):

| lookups, stores | closed-loop mix, 1,024 clients | open-loop `mixed` with 40,000 keys at 50,000/s | its put p99, ms |
|---|---|---|---|
| 1 ms, 8 ms (kept) | 10,350, 13,181, 12,379 | 10,675, 11,243, 9,982 | 38, 33, 42 |
| 2 ms, 8 ms | 10,786, 12,651, 12,129 | | |
| 2 ms, 16 ms | 12,516, 13,917, 14,539 | | |
| 1 ms, 16 ms, half an interval before the log entries | | 10,487, 10,671, 9,961 | 55, 49, 44 |

Stores every 16 ms looked like 13% in the closed loop, which would have brought the mix close to its target. On open-loop traffic the storage nodes saved 2 µs,
the gateway lost 3, and puts reached their 50 ms limit, so it was not kept. `experiments/gateway/longer-store-interval.patch` applies to d065b61.

## Memory limits

The defaults were fixed: 1.5 GiB for a gateway, 1 GiB for a storage node and 768 MiB for a control node, plus headroom. The mapping for huge pages also took 2 GiB of writable address space.
Under an `RLIMIT_DATA` of 1 GiB, the gateway and all control nodes exited at their start (`memory_limit_kills_nodes`). They now serve 1.5 GiB of puts and gets under it.

| option (reasoned) | verdict |
|---|---|
| Only set the runtime's memory limit | The caches are live data, so the collector would run continuously and the node would still be killed. |
| A fixed fraction of any limit | A container with 64 GiB would get other caches than a machine with 64 GiB. |
| **Chosen:** shrink the defaults in proportion below 4 GiB, bound the heap at 85%, and map at most half of the limit | Nothing changes from 4 GiB on, apart from the bound. |

automemlimit reads the limit of either cgroup version. That path was checked with a mock cgroup tree, not under the kernel's enforcement. The memtables of a control node do not shrink.
