# The control nodes' CPU per put and per uncached lookup

## Problem

At 25,000 puts/s into one group, the control nodes used 92 µs per put. Insertion into Pebble's memtable was 36% of that, and the leader's memtable searches 6%:
about 3 µs per skip list operation, nearly all cache misses. All figures come from a VM that other work kept at a load average of 15 to 95.

## Adopted changes

`BenchmarkGroup` with 5 replicas and 100,000 keys: 400,000 puts in all, 150,000 of them overwrites. The six versions ran at the same time on the same four cores,
so that they saw the same noise. Each row includes those above it. CPU seconds of the whole process, three rounds:

| Version | Rounds | Own gain |
|---|---|--:|
| Before | 24.9, 24.5, 20.3 | |
| Writes of a batch in key order | 22.3, 23.1, 18.2 | 6 to 11% |
| Followers collect 1 MiB or 1 s, in place of 512 KiB or 100 ms | 20.8, 21.4, 17.2 | 5 to 7% |
| Reads skip the memtables for keys that have not changed since the last flush | 20.5, 22.3, 16.5 | -4 to 5% |
| The batch's buffer and the map of uncommitted heads are reused | 20.0, 21.3, 15.5 | 2 to 6% |
| Sorting by an integer prefix first | 18.5, 20.1, 15.1 | 3 to 8% |

- The earlier reasoning that sorting saves only levels that are cached anyway was wrong. Nothing stays cached between batches.
- Skipping the memtables is within the noise here, where most heads are cached or recent. It stays because those searches were 6 to 7% of the cluster's profile.
  The leader reads the last flushed log index once a second and compares it with the key's modification slot. The slots went from 2^15 to 2^18 for this.
- A follower applies at once when entries stop arriving, so the longer delay ends before an election. A planned transfer may wait for up to 1 MiB of entries.
- The head cache's capacity is now divided by the number of groups that the node leads, not by 2. Its gain was not measured.

On real processes (6 control nodes, `put-only`, one group, 25,000 puts/s, alternated), control CPU per put was 77, 74 and 70 µs before, and 60, 59 and 50 µs after.
Without the followers' larger batches it was 60, 64 and 64 µs. In six other pairs it was 64 to 78 µs against 48 to 55 µs, but there only the new version had timer slack.
A run of 150 s with three groups at 20,000 puts/s, which includes compactions and the removal of results, used 78 µs. So the target of 55 µs is met only in short runs on one group.

Offered 50,000 puts/s, one group committed 47,400 a second while its leader used 0.7 cores, and 33,000 in two runs on more contended cores. The latency limit was missed in all of them.

`small` at 12,000 operations/s used 69, 65 and 68 µs of control CPU per operation with 1.5 million keys, and 71 µs in one later run with 150,000. At this rate wakeups and syncs
hide the cost of the keys, so this says little about high rates. Lookups that missed the head cache were 15% of a profile at 20,000 operations/s.

## Not adopted

| Option | Result |
|---|---|
| Followers collect 3 MiB | Overwrites cost 120 µs against 85. Pebble reserves the worst-case size of a batch, so each one ended a memtable, and compactions rose to 38%. |
| 64 MiB memtables; larger tables and index blocks; those and MinLZ | 47.5, 49.8 and 49.1 CPU seconds against 48.7, run at the same time with 1.2 million keys. Runs at different times had suggested gains of 50%, which were noise. |
| No compression in level 0 | 43.7 µs per overwrite against 43.0 on one replica; one run. |
| Releasing the P before `fdatasync` (`experiments/index-cpu/blocking-sync.patch`) | The runtime's monitor thread fell from 14% to 10% and the scheduler took most of it back: 89, 86 and 133 µs per operation against 87, 95 and 135. It needs `go:linkname`. |
| Pacing of 8 ms in place of 16 ms | At 6,000 puts/s on three groups, put p50 fell from 25 to 19 ms and p99 did not fall; control CPU rose from 114 and 111 to 155 and 132 µs. |
| No pacing for 256 queued writes (`experiments/index-cpu/unpaced-full-batch.patch`) | No difference in CPU, throughput or p99, in two pairs on contended cores. |
| Writing committed heads through to the cache | Not built: a put already caches its previous head, which the commit then replaces. |

## Latency after a start

In the 150 s run, put p99 was 204 ms in the first sample, and had a median of 40 ms and a maximum of 138 ms in the other 29. A cluster's logs showed no change of leader after the first
election, and at 5,000 puts/s there was no spike. The likely cause is the first touch of new heap pages, which was 4 to 9% of the early profiles. That was not isolated.
Put p99 of the short runs varied between 45 and 222 ms. It was worse after the changes in 6 of 9 pairs, so a small regression is not excluded.

## Memory

By reasoning, a node's live heap is at most `--cache`, plus 90 MiB per busy replica (two memtables, the retained log, buffers), plus about 110 bytes for each write that its replicas
applied within the retention of results, about 85 s. The collector's headroom adds half. A backlog of flushes, or a follower that is catching up, adds more for a time.
In the 150 s run the largest node had 592 MiB after 30 s, 756 MiB after 70 s and 805 MiB at the end, with 3 million keys. Its caches were probably still filling; the formula gives about 1.4 GiB.

## What is left

Per put: memtable insertion 16%, flushes 14%, the leader's table reads 7%, the result table 6 to 7%. At low rates the fixed cost of entries and read rounds dominates: about 0.8 cores per cluster.

## The followers' larger batches were removed again

On real processes (`small` at 90,000 operations/s, 8 server cores, three alternating runs of 8 s) the gain of the Go benchmark did not show, and the tail of puts was longer.

| followers collect | control CPU per operation, µs | put p99, ms |
|---|---|---|
| 1 MiB or 1 s | 16.4, 17.7, 16.2 | 83, 305, 37 |
| 512 KiB or 100 ms | 17.0, 15.5, 18.1 | 42, 59, 42 |

`experiments/index-cpu/larger-follower-batches.patch` applies to the commit that added it.
