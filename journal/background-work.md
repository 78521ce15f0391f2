# Background work in a large index group

## Problem

With 15 million keys, get p99 was 16 to 50 ms during scans, snapshots and range moves. The limit is 10 ms.

The Go scheduler has no priorities. It preempts a goroutine after 10 ms, and while every thread has work it polls the network only that often. A control node with 2 threads
ran two compactions, a flush, a scan of 4 MiB and a snapshot without any pause. A storage node ran three passes that each list, sort and look up over 100,000 hashes.

## Options

| option | judgement |
|---|---|
| `runtime.Gosched` in the loops | Reasoned: the scheduler takes the yielding goroutine back before it polls the network. |
| Background threads with a low kernel priority | Reasoned: a descheduled thread keeps its share of `GOMAXPROCS`, and delays every collection. |
| A pause after each job, as scans had | It halves the CPU time, but a job still holds a thread for tens of milliseconds. |
| **Slices of 0.5 ms, and sleeps that keep the sum at a quarter of the cores** | `pace.Throttle` |

- Compactions are throttled in the writes of their tables. They run freely once 6 consecutive flushes have ended during a compaction, so the throttle cannot stall writes.
- Scans first shared one throttle with compactions. They have their own now, because a node with ten compacting replicas would have starved a repair (reasoned).
- A received snapshot is written as tables of the last level. Before, it passed through memtables and flushes, a second busy thread.
- A move copies 256 heads at a time, at about 20,000 a second, and purges 64 at a time. The change log is still copied at full speed, or a busy range could never catch up.

## Measurements

`experiments/large-index` with 14 million keys, 5 voters with 3 threads each, 10 storage nodes and 8,000 requests/s. Each cell is the get p99 in ms of the median second
and of the whole window of up to 10 s, from one run. In the cells with a star the generator's own lag had a p99 of 3 to 55 ms, because the host took the cores away.

| | compaction and scan | scan | snapshot | range move | compaction ends after |
|---|--:|--:|--:|--:|--:|
| Before | 55, 85 * | 8.7, 14 * | 11, 23 * | 6.8, 81 * | 36 s |
| Throttled, except compactions and storage nodes | 46, 52 | 14, 36 * | 19, 20 * | 4.0, 5.3 | 26 s |
| All throttled | 15, 15 | 9.6, 72 * | 6.0, 6.3 | not run | 88 s |
| All throttled, `GOGC=600` in every process | 5.4, 5.4 | 5.9, 6.0 | 3.9, 4.1 | not run | 87 s |

Only the first column compares undisturbed runs. It shows that throttling the index's scans alone is not enough, and that garbage collection was the rest.
Without cgo, Pebble's block cache is on the Go heap. A scan allocates every block that it reads, and a mark took 20 ms of CPU time or more, about once a second.
Pebble cannot read past its cache, so the control node's heap now grows by 150% between collections in place of 50%, and reply buffers are sized in advance.
That costs up to one more live heap of memory. These two changes were not measured apart.

A later run had 35 million keys and 2 threads. Each kind of work alone met the limits. Compaction and scans together, on cold caches, had a get p99 of 34 ms:
see below. The run reached its time limit before the range moves.

The throttle's price is time. A snapshot took 146 s, and a leader retains 256 MiB of log for it, so with 2 threads a group that logs over 1.8 MB/s could not add a voter of this size (calculated).
Before, a snapshot of 14 million keys took 26 s against 30 to 39 s, with 3 threads. From 4 threads on, a lone snapshot never pauses.

Block cache pollution was the first guess. It was not measured by itself: with the tables in the page cache, a miss costs microseconds. It may matter for an index that is larger than memory.

## After a restart of every node

The leader's 2 threads were 65% busy. In its profile, 32% were lookups, which miss the empty head cache and search up to 17 layers; 28% were the scans that follow every restart, and 18% compactions.
Its trace had lookup workers that were runnable and waited for a thread. These runs cover the first 14 s after the restart, with 35 million keys on a quiet machine, in alternation:

| | get p99 | write p99 |
|---|--:|--:|
| As built: two throttles | 43 and 12.5 ms | 62 and 30 ms |
| Scans refused | 5.3 ms | 24 ms |
| Scans go to followers | 11.4 ms | 27 ms |
| One throttle for scans, compactions and snapshots | 7.1 and 6.3 ms | 25 and 24 ms |

So the cause is the sum of both kinds of background work, and not only on the leader. One throttle meets the limit, was committed, and was reverted after a review.
A throttle gives each goroutine a turn, so beside several compacting replicas a scan would get a small part of the quarter, and lists time out after 4 s. That could slow or stall a repair, and these runs,
with one replica per node, did not measure repair at all. A slower get for a minute is the smaller harm. The patch is `experiments/background-work/shared-throttle.patch`, against 99b0632.
The next step would be one throttle in which scans go first.

## The purge of a move

The first whole move out of 35 million keys, on a busy machine, had a get p99 of about 6 ms per second while it copied and 13 ms while it purged. A purge read and deleted 256 heads without a pause, every 10 ms.
It now takes 64 every 4 ms. Batches are serial, so the rate is 64 keys per commit latency plus 4 ms, and falls on a slow network. That also applies to the purge of a tenant.

| one run each, quiet machine | move of 500,000 keys | get p99 | write p99 |
|---|--:|--:|--:|
| 256 heads, 1.8 million keys (built with one throttle) | 64 s | 9.3 ms | 27 ms |
| 64 heads, 1.8 million keys | 91 s | 5.9 ms | 57 ms |
| 64 heads, 35 million keys | 88 s | 5.0 ms | 24 ms |

The evidence for the gain is weak: the first run was also slower while it copied, which did not change. The second run's slow writes began before its purge, and their cause is unknown.

## One value under many keys

A reference scan stepped over every key of a hash. It now seeks after 16 steps without a new hash: past the hash if it is listed, and otherwise to the next span that the group owns.
A seek for every duplicate was rejected (reasoned), because it repositions every level, and most shared values have only a few keys.
