# Pacing the log entries of an index group

[write-rounds.md](write-rounds.md) has the design that replaced this one.

## Problem

On the first working cluster the control nodes used more CPU than the gateway: 2.3 cores at 2,000 operations/s.
A log entry costs about 1.5 ms of CPU over five replicas whatever its size, and a write inside it about 0.1 ms.
Six groups at 15,000 operations/s see about 160 writes/s each, and the counters showed 1.1 writes per entry.

The pacer grew its interval by 1 ms per write of recent batches. That feedback starts only above 1,000 writes/s per group,
because below that the next batch is no larger than the last. The guess that 1 ms per write was already aggressive was wrong.

## Options

Local cluster of 6 control nodes, 6 storage nodes and 6 index groups; `small` mix with 20,000 keys at 15,000 operations/s; runs of 4 to 8 s,
alternated. The cores were shared with other work (load average 33 to 90), so CPU figures vary by 2x between rounds: compare within a column.
Control CPU in µs per operation:

| Pacer | Rounds 1 to 5 | Rounds 6 and 7 | Rounds 8 and 9, cores saturated | Writes per entry (rounds 6 to 9) |
|---|---|---|---|---|
| 1 ms per write, at most 8 ms | 123, 132, 131, 123, 144 | 207, 171 | 101, 78 | 1.1, 1.1, 1.4, 2.2 |
| 8 ms per write, at most 16 ms; an entry in flight counts as a write | 80, 106, 109, 117, 142 | | | |
| The same, aligned to the clock | 78, 76, 81, 107, 127 | | | |
| 32 ms per write, at most 16 ms; an entry in flight counts | | 168, 119 | | 2.7, 2.6 |
| **The same, aligned to the clock** | | **97, 94** | 97, 73 | 4.1, 2.8, 3.0, 3.3 |

- With 8 ms per write the pacer was bistable: in round 5 it hardly engaged.
- Alignment starts every group's entries at multiples of the interval on the wall clock. A node follows five groups, so their entries
  arrive together and share wakeups and log syncs. By itself it gained 3% to 42%, in all seven pairs. A wrong clock loses only this gain.
- With saturated cores the gain is about 5%, because delay then makes batches anyway.

## Cost

A put waits 8 ms on average and 16 ms at most whenever writes overlap. In the quietest runs, put p50 / p99 went from 3.8 / 17 ms to 11 / 21 ms.
On saturated cores the tails were dominated by other work; they were worse with pacing in most pairs (put p99 up to 920 ms against up to 116 ms),
and gets, which are not paced, were worse in most of the same runs. The cause was not isolated. Those runs began within seconds of the cluster's start;
three later runs in a row on one cluster had put p99 of 60, 25 and 21 ms. They used 160 to 192 µs of control CPU per operation: less loaded cores mean more wakeups,
so even the comparisons within a column are weak. Writes per entry is the reliable figure. Lower `maxPaceInterval` if the put limit binds first.

A lone sequential writer is never delayed, since its batches have one write and nothing is in flight. Two closed-loop writers on one group are
limited to about 60 writes/s each (derived). A read that needs a time advance is not paced.

## A full entry does not wait

One group missed the put limit at 50,000 puts/s. Garbage collection and the shared disk were the suspects. Ablations on a quiet machine
(2 gateways, 20 cores, three runs of 5 s each, after a warm-up) showed that most of the latency is the interval and the size of the batch that it makes:
800 writes wait for 16 ms, and then for each other in every stage.

| | put p50, ms | put p99, ms | control CPU per put, µs |
|---|--:|--:|--:|
| 16 ms | 29 | 43, 46, 43 | 36 to 56 |
| 16 ms, data on a memory file system | 27 | 40, 46, 42 | 34 to 56 |
| 4 ms | 22 | 29, 31, 30 | 39 to 42 |
| 4 ms, data on a memory file system | 19 | 28, 29, 28 | 39 to 42 |

The 56 µs are runs with a compaction. A shorter interval for all rates would give back the gain above, so an entry starts as soon as it has 256 writes:
its fixed cost is then about a tenth of its total. Below 16,000 writes/s per group nothing changes.

## Pacing by the request rate

`experiments/index-cpu/rate-pacing.patch` gives the leader a `pace.Controller`. Three alternating runs of 2 s of a reduced `writes`, on a disk that tests also used:

| requests/s | put p50 before, ms | after | control µs per operation before | after |
|--:|---|---|---|---|
| 1,000 | 42, 22, 18 | 58, 19, 14 | 918, 714, 741 | 917, 1,190, 1,109 |
| 2,000 | 68, 49, 33 | 59, 20, 16 | 503, 395, 459 | 527, 561, 541 |
| 5,000 | 73, 32, 32 | 121, 29, 28 | 211, 207, 205 | 186, 234, 206 |

It costs CPU at low rates, and these runs are too noisy to show whether a put reaches 5 ms. It is not applied; repeat it on a quiet disk.
