# The log that a new voter needs

## Problem

A leader kept at most 256 MiB of log in memory for a follower that was catching up. A write logs about 150 bytes (measured), so a group that takes all 20,000 writes/s
overruns that in 90 s, and the snapshot of 133 million keys takes minutes. The receiver then needed another snapshot, forever. A follower that was down had only 16 MiB: a restart of 6 s cost a whole snapshot.

## Options (reasoned; only the last was built)

| option | verdict |
|---|---|
| More memory, in proportion to the store | 20 lines, but gigabytes on a heap that grows 2.5-fold between collections, pinned by any slow follower. |
| Slow the writes while a snapshot runs | A repair would become an outage for the busiest tenant. |
| Send the log with the snapshot | The receiver cannot apply it before the snapshot ends, so it needs the same files, and a second way to apply. |
| Read the write-ahead log | It interleaves all groups, and one slow follower would pin the files of all. |
| **Chosen:** the leader moves the entries to files of 4 MiB | They are a cache with checksums in memory, so they need no sync and no recovery. |

The protocol performs no I/O and runs under the host's mutex. While a file is loading, the library gets no entries and sends an empty append; it asks again at the follower's next response.

| follower | limit of the archive | why |
|---|---|---|
| answers, or did within 10 s | the store's size, at least 256 MiB | A transfer during which the log outgrows the store is slower than the writes, and cannot catch up. |
| absent | a sixteenth of the store | Applying a write costs over 20 times as much as copying a key. |

A transfer also ended if its receiver was silent for 1 s. It now survives 5 s.

Only a leader archives. After a change of leader, the transfer starts again, and an absent follower has the 16 MiB in the successor's memory.

## Measurements

A voter was added to a group of 2 million keys, and its process was stopped for 98% of the first 120 s of the transfer. Of 20,000 writes/s, the busy machine served 14,500.
The archive had 237 MiB at the last sample. The voter installed one snapshot and had joined within 14 s of running freely, and no answer was wrong. The old code was not run.
In `TestVoterIsAddedAlthoughWritesOverrunTheRetainedLog`, the log grows to over ten times the old limit.

## Time to replace a lost domain's voters

The receiver now acknowledges a chunk before it writes it, and half of the groups change at once, not 4. With 8 million keys and 8 threads, the transfer took 9 s in place of 22 s, and the scrub before it 9 to 11 s (one run each).

Extrapolated to 15 groups of 133 million keys: 123 s until a silent domain counts as dead, 60 s for the second half of the groups, 250 s for three scrubs on a node's two background cores, and 150 s for the transfer.
That is 9.7 minutes, without margin. Running the scrub during the transfer would save 150 s, and was not built.

## On separate machines

One group of 80 million keys (13 GB) on machines of 4 cores took 20,000 writes/s and 5,000 gets/s, and a follower was killed. One snapshot sufficed.
In the 450 s that were recorded, no request failed and no answer was wrong; the median second's get p99 was 26 ms, and the worst 1.7 s. The same load continued to the end in runs of 20 s.

| step | seconds | bound by |
|---|--:|---|
| until the node counts as dead | 32 | the repair delay |
| scrub | about 220 | one core per group, and a quarter of the cores for all |
| transfer | about 360 | 50 MB/s; the sender shares its quarter of the cores with compactions, and the receiver used 0.55 cores |
| the log since the snapshot | 43 | |

**Wrong guess:** that 8 million keys on an idle machine extrapolate. Per key, the scrub took 2.3 times and the transfer 4 times as long, in a freshly filled store that was still being compacted.
For three groups of 133 million keys on 8 cores, that gives 123 + 60 + 550 + 300 to 600 + 43 s, or 18 to 23 minutes (extrapolated): **the target of 10 is missed**.
Overlapping the scrub with the transfer would still leave 13 minutes, and would weaken the rule that no unconfirmed state is sent. Meeting the target needs scans that use several cores per group, or smaller cells. Neither was built.
