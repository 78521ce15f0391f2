# One budget for background work

## Problem

With all roles on 3 cores and 70% of the saturation rate, a stress test of 33871786 found:

| event | effect |
|---|---|
| a domain with 320,000 small bodies is repaired | goodput 0 for 10 s; 45% of the requests failed or were late |
| it returns | 40% failed |
| 400,000 keys expire | the other tenants' goodput was 0 for 11 s |

With separate cores per role nothing failed, and `--repair-rate 4MiB` did not help. At their peaks, the sources' reads took 61% of a core, scrubs 60%, compaction of bodies 31%, snapshots 14% and reference lists 13%.
A storage node had a governor that saw only its own service times. A control node had three throttles of a quarter of the cores each, and sweeps had none.
A prototype that only throttled had to go down to 1/64, and the repair then took 4 minutes instead of 12 s.

## First, cheaper work

A source read each body with one blocking direct read. `ReadBatch` sorts a request by disk position, joins records with gaps of up to 16 KiB, and submits 32 reads with one call. CPU time per body in `BenchmarkRepairReads`, in µs:

| body | scattered, before | after | neighbors, before | after |
|---|--:|--:|--:|--:|
| 256 bytes | 27 | 9.8 | 31 | 0.6 |
| 4 KiB | 56 | 11 | 33 | 2.5 |
| 24 KiB | 70 | 30 | 72 | 23 |

Today's bodies are scattered: a placement group has 1/128 of a segment's records. A deferred request also repeated all its lookups twice a second, which cost half as much as the reads at a low rate; it now waits first.

| idle cluster | repair | storage CPU time | return | storage CPU time |
|---|--:|--:|--:|--:|
| before (one run, 4 to 9% stolen) | 8.1 s | 10.7 s | 23.5 s | 13.8 s |
| after (two runs) | 4.4, 4.6 s | 4.6, 5.0 s | 10.0, 11.1 s | 5.4, 5.6 s |

- Not built: joining across 38 KB gaps, which would read 12 GB for 90 MB; and asking the source for its positions, so that chunks follow the disk. The latter matters once a writer stores one group's bodies together.
- **Scrubs are no cheaper.** One scan costs what reading the snapshot does, 70% of it in Pebble's iterator. The factor is their number: 4 replicas before the snapshot and 5 after it.
  The rules need 2 and 4, but a follower cannot know that it is spare without a new kind of entry, and a conflict needs the others' digests. They still take 10 CPU-seconds for 600,000 keys, now within the budget.

## The budget

`platform/budget` has one share per node. It scales the byte rates of repair, compaction and the body scrub, the CPU time of scans, snapshots and index scrubs, and the pauses of sweeps and of a move's exports.

- It halves when a latency exceeds 1.25 times its baseline, or when under a quarter of the process's cores is idle. Otherwise it grows by a quarter, every 250 ms.
- Work on a node with requests begins at the floor of 1/32. Repair keeps 20 MiB/s, for the target of 900 GB in 10 minutes, the body scrub its 1 MiB/s, and sweeps twice the group's write rate.
- Urgent work keeps 1/8 and displaces the rest: last copies, reference lists, a diverged group's scrub, range moves, a tenant at its quota, and compaction on a filling disk.
- The index's own compactions are outside, because writes stall without them.
- A follower may now scan 32 times more slowly than its leader. The snapshot gate would have timed out, and sent a state that nobody had confirmed. It now repeats its scrub with a fourfold timeout until that allows for the floor, and ends early once all digests have arrived.
  One long timeout, the first fix, made a snapshot wait for 97 scans after a voter's restart. A periodic scrub also waits for a slow voter; that rule has no test.

`measure_repair.py`, which became `scripts/measure/run-survey.sh background`, one run per row. Other work shared the disk and the host.

| signal | floor | failed requests | get p99 before, during | repair |
|---|---|--:|---|--:|
| none (`repair_displaces_requests.py`) | | over 30% | 41 ms, up to 3.5 s | |
| latency and the threads' wait for a core, against baselines (`core-wait.patch`) | 1/16 | 237,000; a second run failed too | 49, 666 ms | 20 s |
| latency, and 15% idle | 1/32 | 0; but 8.6% in the script | 12, 28 ms | 39 s |
| latency, and 20% idle | 1/32 | 0 | 41, 53 ms | 53 s |
| latency, and 25% idle (chosen) | 1/32 | 281,000; 10% in the script | 21, 130 ms | 45 s |

**The targets are missed.** Goodput no longer falls to 0 (its lowest second had 27,000 of 41,000), but only two of five runs with the idle signal failed no request, and a repair takes 9 to 12 times as long as when idle, not 3.
Every return failed requests, from its first second: the two starting processes use a core-second, outside any budget. `node_loss_under_load.py` took 104 s in place of 41 s, on a machine without idle cores.

What remains is mostly in the gateway. After a stall of 300 ms it holds 15,000 requests, and then serves about 30,000 a second, less than the offered 39,000, with all shares at their floor. One expiry run tipped like that before any key had expired.
So these single runs do not rank the three thresholds. A quarter was chosen because the gateway saturates with 15 to 20% of the cores idle.

| 400,000 keys, one run each | failed or late | get p99 before, during | keys removed per second |
|---|--:|---|--:|
| expiry, 20% idle | 3% | 63, 74 ms | 3,300 |
| expiry, 15% idle | 0 | 22, 30 ms | 1,800 |
| expiry, 25% idle; tipped before the expiry | 14% | 55, 503 ms | 2,100 |
| purge without a budget (`measure_purge.py`) | 9,277 | 13, 13 ms | 6,700 |
| purge, 25% idle | 0 | 13, 9 ms | 3,800 |

## Wrong guesses

- That a node sees the congestion. The queue is in the gateway, whose loop needs a whole core. Storage and control threads mostly sleep, so the kernel runs them promptly: the gateway's median rose fivefold while their waits stayed near the baseline.
  The wait for a core also lowered the shares in an idle cluster, whose repair took 7.2 s, because the work contends with itself.
- That reference lists caused the first burst. They took 6% of a core, and the pulls 40%.
- That the baseline may keep learning at the floor within seconds. It accepted the overload as normal, and the share rose to 9/16 while requests failed.
- That a disk is filling when its filesystem is. Other programs had filled it, so compaction counted as urgent, which probably explains bursts of half a core during a return.
- That a move can be slowed at its target, to the floor. That copied 620 keys a second, and never caught up with a tenant that appended 1,500. The source knows the rate of writes, and pauses now.

## Not built

- **A limit on concurrent repairs at the root group.** Sources defer, index groups refuse lists beyond 16, and destinations take their orders by urgency, so one machine shows nothing for it to gain. It needs the large run.
  A returning node does take one more concurrent move each second.
- The gateways' backlog as a signal. Through heartbeats it arrives after 2 s, when the gateway has already tipped.

## Two idle costs

| | before | after |
|---|---|---|
| An hour with one leaderless index group | An audit listed the others 101 times | Once. It then asks only the failed group. Repairs still repeat, because the ranges may get a new owner. |
| A check of 200,000 large files, every 8 s (`BenchmarkCheckFiles`) | 1.8 s | 33 ms, or 0.4% of a core; 0.5 s while the directory changes |

A check now calls stat for 4,096 large files, and lists the directory if that has changed. So a removal is found as soon as before, but among 200,000 files a truncation takes up to 7 minutes, or a read.
