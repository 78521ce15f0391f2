# Thread wakeups of a storage node

**Problem.** In 33871786 a round of small writes cost the storage nodes 2.2 to 2.7 ms and 33 wakeups, 13 of them of Go's monitor thread, for 6 messages and 3 syncs.
The plan was to handle stores and witness calls on the thread that reads them.

## Bounds

Builds ran at once on the same cores. Figures are the storage nodes' CPU time, relative to the build without the change. Steal time was 4 to 12% for the 1 KiB puts.

| experiment | result |
|---|---|
| `GOMAXPROCS=1`, so that no goroutine wakes a thread | `mixed` 0.88, 0.89: 2.5% of all servers |
| Stores and witness calls on the event loop, blocking it (`experiments/storage-wakeups/inline-handlers.patch`, against 923097db) | 1 KiB puts at 2,000/s: 66 and 62 µs against 77 and 74, and 1.4 wakeups against 1.9. That is 3% of all servers. In a slot in which every build stalled, 159 against 140 µs, and a put p99 of 1.2 s against 0.6. |
| Timer slack of 4 ms in place of 0.4 | Half of the monitor's wakeups; `mixed` 0.91, 0.97. Not kept, because a blocked system call then holds its processor for up to 8 ms. |

**Stores and witness calls stay on goroutines.** Linux has no write that never blocks its caller, except through io_uring, which containers refuse: even an asynchronous direct write waits for
a frozen filesystem, and for the journal that takes its modification time. A mapped file blocks in a page fault, where it also stops the collector.
A standby thread could take over the loop after a millisecond, by a timerfd. That would gain at most the 3% above, and was not built.

## Changes

| change | gain by itself |
|---|---|
| A commit waits for its sync in the runtime's poller, and no longer through the event loop | `writes` at 3,000/s: 1.77, 1.77 and 1.48 wakeups per operation against 1.94, 1.96 and 1.68. CPU time 1.09, 0.98, 0.91, which is noise. |
| With it, a handler grows its stack once, and a witness call sets no timer | 0.92, 0.90, 0.91 together. Stack growth fell from 0.8% of all samples to 0.2%. |
| The probes and the file check tick with the heartbeat, and witnessed commits are listed on the loop | 40 idle nodes: 23 ms of CPU time and 622 wakeups per second, against 29 ms and 903 (one pair) |

With chosen placement and fewer witness calls, 1 KiB puts at 2,000/s cost the storage nodes 77 and 74 µs and 1.9 wakeups, against 312 and 334 µs and 7.8 to 9.3 in 33871786. Most of that is from those two.

## The event loop's watchdog

Its Go timer fired 50 ms after each event of a quiet process. Without it, those 40 nodes idled at 19 ms and 392 wakeups, and a lone get took 1.2 fewer.
Stopping a Go timer does not avoid its wakeup, and a timerfd in the runtime's poller would not find a job that spins while the monitor thread sleeps.
So a thread of its own blocks in a read of a timerfd, which the last runner stops. That costs each process one thread.

Both builds ran at once on a busy machine, with 12 storage nodes and gets of 16 KB. Figures are per second for all storage nodes, in three slots.

| load | wakeups before | after | CPU ms before | after |
|---|---|---|---|---|
| idle | 295, 407, 273 | 211, 189, 199 | 8.1, 10.8, 7.4 | 7.0, 7.6, 7.6 |
| 300 gets/s | 901, 836, 883 | 493, 467, 489 | 34.1, 31.4, 33.8 | 27.4, 25.6, 27.7 |
| 3,000 gets/s | 3,217, 3,252, 3,218 | 2,410, 2,565, 2,381 | 148, 157, 168 | 139, 150, 155 |

Under load the control nodes had 8 to 16% fewer wakeups, and about the same CPU time. A first version stopped the timer after every turn, and the gateway took 1.00, 1.02 and 1.03 times the CPU time at 3,000/s.
A loop with frequent turns now postpones the timer every 25 ms instead: 1.02, 0.98 and 1.01.

A job that spins after an idle period is replaced after 100 to 120 ms, against 100 ms. With `GOMAXPROCS=1` neither build replaced it within 20 s in a process without other Go timers, because the monitor thread sleeps until the next one.

## A full node

`BenchmarkFullNode` has 10 million bodies: 14,000 segments and 200,000 large files, sparse, with uncached footers and cached inodes. It measures the store alone, on a busy machine.

| | before | after |
|---|--:|--:|
| start | 12.4 s, 8.6 CPU-seconds | 4.5 s, 5.7 CPU-seconds |
| a check of the files, every 8 s | 33 ms for the large files, or 0.5 s while the directory changes, and a `stat` of each segment | 5 ms; 1.0 s once after a start |
| statistics, every second | 0.8 ms | 0.8 ms |

With the 0.06 to 0.24% of an empty node, an idle full one takes at most 0.4% of a core (added up, and without the scrubber and the hourly reconciliation).

**Start.** A third of its CPU time split buckets of the index, and it waited for two reads per segment in turn. Now 16 goroutines read the footers first and count the entries of each shard.
A start is a seventh of the default repair delay. The node still sends no heartbeat while it loads, so about 60 million bodies (extrapolated), or a far slower disk, would outlast it.

**Truncated files.** Above 4,096 large files, a check took only a part of them, but reported itself complete, so `status --wait` could miss a truncation for 7 minutes.
Reporting only whole cycles would have made it wait that long, and a whole check on demand needs a message from the root group. Now inotify names the changed files.
A start, lost events or a refused watch cause a whole check, and a slow cycle remains for what inotify cannot see.
