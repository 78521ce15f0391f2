# Bursts of background work

## Problem

With [one budget](background-budget.md) per node, a domain's repair at 70% of saturation still took 44 s, 10 times as long as when idle, and it and the domain's return failed requests.
All servers share 3 cores. `scripts/measure/run-survey.sh background trace=1` prints each second's requests beside the nodes' CPU times and logs, and `perf record -C` on the servers' cores, cut into steps of 0.2 to 0.5 s, showed what ran when goodput fell.

The generator drops arrivals beyond 15,000 in flight. At 45,000 requests/s, any deficit of a third of a second is therefore a failure.

| cause | evidence | change |
|---|---|---|
| A gateway with a backlog served 22,000 of 52,000 requests/s, so one stall was permanent. | Goodput stayed there for 40 s, with all background work at its floor. | In the gateway: a get waits without a task ([load control](load-control.md)). |
| **The generator stalled.** Its history was one slice, which it copied under its lock. | Its lag was 50, 60, 110 and 230 ms, at growing intervals, also before any fault; the servers were idle meanwhile. | It records in chunks. Earlier figures with a recorded history include these stalls. |
| The repair's time was the source's floor: 20 MiB/s at 16 KiB per read are 1,280 bodies/s. | 300,000 bodies / 5 sources / 1,280 = 47 s. | Chosen placement makes bodies adjacent. A fetch is admitted by the reads per body of the last one, not by one each. |
| The comparison of lists had the floor of 1/32. | After a restart, a node took 60 s to be healthy. | It has the 1/8 of the scans: 15 to 22 s. |
| **The index's compactions.** All replicas flushed at the same size, and so compacted together. | 0.8 cores for 6 s, with goodput at 20,000 of 47,000. | Memtables and log files differ by node id. Two or three replicas still overlap, with up to 0.55 cores. |
| A starting control node replayed its log. | A whole core for 0.5 s. | It does so at low priority. |
| A body compaction sorted its index entries without a throttle. | 0.3 s of one core. | Throttled. |
| The floors added up: lists, pulls and scrubs took 0.6 cores with under a tenth idle. | The gateway's backlog grew in those seconds. | A saturation defers them. |

## Kernel priorities

`experiments/background-budget/measure_priorities.py` runs busy processes beside the cluster in alternating slots of 2 s. Each cell is the median of 7 slots, without steal time.

| workers | cores that they got | get p99, ms | put p99, ms |
|---|--:|--:|--:|
| none; two runs | 0 | 10; 16 | 41; 42 |
| first run: normal | 0.25, 0.51 | 21, 41 | 52, 100 |
| niceness 19; `SCHED_IDLE` | 0.34; 0.31 | 13; 13 | 39; 45 |
| `SCHED_IDLE` without pauses | 0.50 | 40 | 77 |
| second run: normal; `SCHED_BATCH` | 0.33; 0.33 | 36; 41 | 88; 82 |
| niceness 5; 10; 19 | 0.43; 0.32; 0.29 | 35; 24; 28 | 77; 71; 69 |

A low priority at least halves the harm, but replaces no throttle. Niceness 10 does as well as 19, and a garbage collection waits less for its thread.
Scrubs, snapshots and a follower's catch-up use it. A thread cannot regain its priority without a privilege, so these jobs go to threads of their own.

- Not for lists and pulls, which hold the store's locks and have timeouts.
- Not for the index's compactions: Pebble hands each block to a second goroutine, so a locked thread would cost two wakeups per block (reasoned).
- Not for a follower's later backlogs: one that falls behind would stay behind, and prolong a failover (reasoned).

**The table also bounds the targets.** Doubling p99 allows about 0.3 cores. The repair of 210,000 small bodies takes 4.2 to 4.7 CPU-seconds and 3 s when idle, so three times that needs 0.5 cores.
Both targets need a cheaper repair. Where they conflict, requests win.

## Deferral

While under 17% of the cores are idle, normal work, scans and the index's compactions run at a quarter of their floors. That lasts at most 20 s, and a third of the time in a lasting overload.

- My first threshold was 10%, for 5 s. A saturated cluster leaves 12% idle, so it began late, and requests failed when the 5 s were used up.
- That version also deferred last copies and moves, to an eighth. A move's export would have exceeded its timeout of 500 ms (calculated), and the wait for a second digest did not allow for it.
- Reading `/proc/stat` with a general parser took 0.3 ms, a sixth of a storage node's share. It now takes 0.08 ms.
- A throttle charged elapsed time, so on busy cores nodes got 2 to 3% of a core in place of 9%. An independent model tester found repairs beside 8 busy loops on 2 cores 3 to 5 times slower than at c17ac278.
  Charging only the thread's CPU time made them take 5, 9 and 4 s in place of 19, 28 and 15 (4, 9 and 3 at c17ac278), but `repair_displaces_requests` then failed with 1.8%.
  The charge is now the elapsed time up to twice the CPU time: 6, 10 and 4 s, and that script passed (one run each). The results below precede both changes.

## Pulls in disk order

A chosen prefix has 16 bits, so ids of one round are neighbors only until prefixes repeat, from some millions of bodies on. A destination therefore asks a source for the positions of 4,096 bodies or more, and cuts its chunks in that order.
With 16 placement groups and 400,000 keys it gained nothing, and cost 0.09 of 4.8 CPU-seconds. With the prefixes cut to 4 bits, which imitates a large cluster, the sources took 0.38 CPU-seconds in place of 0.89, and the destinations 0.06 more (one run each, on busy cores).

## Results

One run each, with 400,000 keys of 256 bytes unless stated. An idle repair took 2.3 to 3.3 s. The host's steal time changed within runs, which moves the true load far from 70%: some runs failed requests before their event.

| state | steal | repair: seconds, failed or late, get p99 in ms before and during | return |
|---|--:|---|---|
| c17ac278, 600,000 keys | 2 to 10% | 44, 1.2%, 9 and 40 | a third, without end |
| chosen placement, the new admission, lists at 1/8; two runs | 0 to 2% | 12, 1.0%, 15 and 39; 9, 0, 10 and 17 | 3%; 20% |
| and different sizes, catch-up at low priority | 0% | 8, 1.5%, 9 and 59 | 6% |
| and the first deferral, the gateway's cheaper backlog | 0% | 12, 0, 19 and 36 | 1.3% |
| and the generator's chunks | 0% | 13.5, 0, 13 and 22 | 0; p99 10 and 27 |
| and repair by fingerprints; two runs | 2 to 6% | 30, 2.4%, 42 and 78; 20, 1.4%, 10 and 40 | 11%; 6% |
| and the final deferral | 25% | 22, 6.6%, 21 and 156 | 3% |
| and cheaper matching (5c027bbb) | 11 to 16% | 21, 0, 11 and 31 | 9% |
| the same, 20,000 values of 20 KB, 60% load | 14 to 18% | 14 (idle 1.8), 0, 18 and 28 | 0; p99 30 and 38 |

**The repair's time and p99 miss their targets, and a return at 70% still fails requests in most runs.** The rows differ by noise as much as by their changes, so they do not rank those.

`repair_displaces_requests` passed in 3 of 4 runs, including both with the final deferral. `mass_expiry_overloads_cluster` passed in 3 of 4; it failed with 2%, under the first deferral. The last pass had 53,000 requests/s.
Sweeps removed 1,400 to 2,700 keys per second, and the traces show the index's compactions as the larger disturbance. A purge failed no request, but in a run whose saturation was measured during compactions, and so was far too low.

| with 2 gateways | result |
|---|---|
| rolling restart; two runs, the second at 5c027bbb | 0.4% and 1.0% failed or were late, in 110 and 160 s. In the first, all failures came in 3 s in which one gateway took all requests and 14,000 new connections, while the index leaders of two groups changed. In the second, most came in the first seconds of each restart. |
| restart of everything | The elections took 4 s, most of it the replay of logs, and service was normal 3 s later. With one gateway at c17ac278, those were 3 and 5 s. |

At 5c027bbb, the scripts of a stalled group, a slow leader and a distant leader passed. The last one failed once, on cores that other work shared.
**The cost at normal load was not measured by a comparison.** It is a clock reading per apply, and 7 readings of `/proc/stat` per second while a node flushes or compacts: 0.06% of a core (calculated).

## What a restart costs

A later trace of a rolling restart with 2 gateways, at 11,400 requests/s and 8 to 11% steal time, had no failure and 3,004 late requests of 2 million. All came from the first domain, where the servers fell 5,500 requests behind in 2 s.
In those seconds a control node flushed and replayed, a storage node loaded its index, and one gateway took over the other's clients. The cores were 90% busy before.

- **A wrong guess:** that a handover stalls writes, because some took 450 ms in the index around one. In 12 restarts of a leader at 2,000 requests/s, half of them with its storage node, the slowest put took 348 ms on crowded cores, and none was logged as slow. Elections took 20 to 70 ms in the trace.
- **A returning domain,** traced without load, took 1.8 CPU-seconds on its control node in 3 s, which then removed all three of its replicas, and 0.5 on its storage node. Snapshots and scrubs then took 1.5 to 2 cores for 7 s.
  So the first burst is not work that the domain takes back, and a slower return would not shorten it.

`experiments/background-budget/low-priority-restart.patch`, against 8f5047d8, opens both stores at niceness 10, and lowers a control node before its last flush. A control and a storage node restarted 12 times at 70% load, with and without it in turn, and without steal time.

| | the slowest get of each restart, ms |
|---|---|
| without | 234, 255, 633, 717; 2,765, 4,563 |
| with | 131, 169, 174, 180, 1,018; 3,558 |

The figures after the semicolons are the last three restarts, which failed 10,000 to 27,000 requests each, at a rate that the servers no longer sustained. The patch may help, but these runs do not show that it ends failures.
It was not adopted, because it would also slow every start on a machine that other work keeps busy.

## A backlog that outlasted its cause, again

`repair_displaces_requests` failed 15% of its requests at a2f9eb2d. Goodput stayed near 20,000 of 33,000 requests/s for 13 s. In a trace it fell so **before** the domain returned, and stayed there for 35 s.
A profile showed no single cause: the gateway took about 52 µs per request against 31 at saturation, and nearly every function cost more. Every get passed the backlog, because
[overtaking](load-control.md#options) began at 10,000 requests per second and core. That is 30,000 on 3 cores, of which the gateway had one, and only a gateway without a backlog reached it.

One cluster at 1.3 times a saturation of about 33,500 changed its parameters every 2 s, and each variant had 6 slots. The host's speed varied by half between minutes, so separate runs do not compare.

| overtaking from, per core | a window's floor | target delay, ms | mean goodput | lowest slot |
|--:|--:|--:|--:|--:|
| 10,000 | 256 | 30 | 26,400 | 17,300 |
| 10,000 | 768 | 30 | 26,200 | 20,400 |
| 2,000 | 256 | 30 | 38,800 | 34,400 |
| 2,000 | 768 | 30 | 42,600 | 40,600 |
| 2,000 | 256 | 100 | 41,000 | 27,800 |

**Wrong guesses:** the rising floor of the snapshots' scrubs, and windows that had shrunk to their floor. A higher floor alone gained nothing. With overtaking it may gain a tenth; it stayed, because it triples the values in memory in every overload.

After pauses of the gateway of 300 ms at 70% load, 4 for each variant in turn, 0, 0, 6,311 and 14,177 requests failed or were late with 10,000, and 0, 0, 16 and 43 with **3,000**, which was chosen.
With that rate for all lanes, blind retries kept 83 / 71% of the goodput for uncached gets at 2 / 4 times saturation, but puts 80 / 45% (one run). So only reads count toward the rate. Puts were not measured again.

| one run each, without steal time unless stated | before | after |
|---|---|---|
| repair: requests/s, failed or late | 22,500, none | 36,400, 2.6% |
| return | 32,000, 41% | 24,600, none |
| rolling restart with 2 gateways | 13,800, none of 2.4 million (16% steal) | 26,300, 1,187 late of 3.4 million, within 2 s in which clients opened 4,900 connections |

The rates are 70% of a saturation that varied from 31,000 to 52,000, so the two columns do not rank the change; only the faster run of each event failed. The script passed afterwards, at 26,500 requests/s.
The repair's failures followed 2 s in which all five storage nodes took 0.7 to 0.9 cores together, and goodput recovered 4 s later. A profile of such a burst had the sort of `collectEntries` as its largest part, about a third. That lead was not followed.

## Not built

- **Fewer scrubs around a snapshot.** They take 8 CPU-seconds for 0.9 of snapshots. Letting spare followers skip theirs saves 2 or 3 of 9 scans, and complicates the rule that keeps a wrong store from spreading. At low priority they take about 0.1 cores.
- **A limit on repairs at the root group.** No trace showed concurrency as a cause: each node's budget bounds its work, however many orders it has.
- **A slower return.** The failures came in the first second, before any move.

## A move's timeout

At the minimum budget, a move of 18 million keys exceeded the copy's 2 hours. Each chunk has a timeout already, so the only purpose of that limit was a copy that writers outrun.
A copy now progresses until it has as many keys as its source had at the start. The rest gets as much time again, plus 2 hours.
