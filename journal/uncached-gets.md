# Gets that miss every cache

**Problem.** With 2 billion keys most gets miss. Uniform 1 KiB gets over 5.2 million keys did 7,600 to 8,300 operations per CPU-second, 1.7 to 1.9 times the best peer, with a target of 2.

## Roofline

Prices are from [roofline.md](roofline.md) and from this work's profiles. The case is 60,000 gets/s from 256 clients, of which 84% miss the body cache and, in the first minute, most miss the head cache.

| work per get | µs |
|---|--:|
| receive, parse and answer | 15 |
| four table lookups that miss the CPU cache | 2 |
| a Pebble point read | 10 |
| `cachestat`, `preadv2` and the checksum, for 84% | 4 |
| TLS, BLAKE3 and four copies, for 84% | 3 |
| at most 11 calls a millisecond (3 leaders, 2 term checks, 6 storage nodes), at 60 µs | 11 |
| total, by arithmetic | 45 |

The start was 120 to 130 µs. After the first three changes a local run took 69 µs: 40 in the gateway, 18 in the control nodes and 11 in the storage nodes.

## Changes

Two clusters ran at the same time on 3 server cores each, and swapped cores after each round of 4 s. Figures are ratios of operations per CPU-second. The machine was shared, and single rounds vary by 10%.
The 1 KiB runs read 400,000 keys through a cache of 80 MiB. All their heads were cached, so **the ratios overstate the gain at the full size**.

| change | gain by itself |
|---|---|
| Early fetch, up to 32 KiB | 1 KiB: 1.25, 1.44, 1.27, 1.13, 1.17, 1.29 |
| Fetches served, and replies written, by the connection's reader | 1 KiB: 1.06, 1.13, 1.31, 1.14, 1.12, 1.13. The two halves were not separated. |
| Early fetch, up to 64 KiB | 64 KiB, 1,280 MiB through 256 MiB: 1.24, 1.08, 1.06, 1.14, 0.94, 1.04, 0.96, 1.04. With a quarter of both: 1.14, 0.99, 0.99, 1.01. Weak evidence for about 5%. |
| A standby sorts its keys | Its samples fell from 515 to 323, about 1% of all CPU, in one pair of profiles. That version sorted the whole sample. |

- **Early fetch.** A miss ended its session's batch, and cost a goroutine with a growing stack, cold HTTP buffers of 84 KiB, a timer and a wakeup. The dispatcher now asks the first source once the head is known,
  and runs the handlers of one response together. The handler takes over the same fetch, so verification, hedging and retries have one path. One timer per request starts the handlers at the hedge delay.
  [large-values.md](large-values.md) had rejected this unbuilt, because admission, the memory budget and conditional requests seemed to need a second path. They only need to decline:
  a conditional get, a tenant near its rate limit and a get without free memory leave the fetch to the handler.
- **Its prices.** Concurrent gets of one uncached body can cause two fetches in place of one. A get of 32 to 64 KiB is fetched before it waits for its tenant's share of bandwidth, and holds its reservation meanwhile.
  The first hedge delay starts when the batch is sent, up to 1 ms later than before.
- **The reader.** A storage node woke a handler and then the writer for about ten bodies, and each wakeup set a second thread spinning. The reader now serves a request whose bodies are all small and in the page cache,
  and writes its own replies before it waits for input. Cached lookups and term checks gain the second half. A body on the disk takes the old path, so a data set beyond the nodes' memory gains nothing from the first half.
- **The standby** reads 4,096 keys per second and group, which cost nearly as much as the leaders' own misses at 30,000 gets/s. A full queue drops the last jobs, which after one sort always had the highest keys. So each job now sorts its own; that was not measured again.

## Result

`scripts/measure/compare-peers.sh`, row `uniform-1k`: 5.2 million keys in a new cluster for each run, 25 s of warm-up and 5 s measured, on a quiet machine with 8 server cores. No error and no wrong answer.

| three alternating rounds | operations per CPU-second | operations/s | p99, ms |
|---|---|---|---|
| 813d440 | 7,104, 6,908, 6,039 | 48,113, 45,296, 41,059 | 12, 12, 14 |
| 27e2325 | 11,800, 8,112, 9,316 | 62,677, 45,589, 58,779 | 12, 14, 9 |
| Garage, 4,000 keys | 4,901, 4,305, 4,049 | 34,864, 30,821, 28,605 | 50, 51, 52 |

The median rose by 35%, to 2.2 times Garage's. The rounds gave 2.4, 1.9 and 2.3, so one missed the target. 27e2325 also has unrelated changes and a new compiler profile.
The cause of the wide range was not isolated; the range moves described below are a candidate. The cost of ten times the keys, and uniform 4 MiB gets, were not measured again.

The other rows lost nothing. Four alternating rounds of 4 s on a quiet machine with 8 server cores, in operations per CPU-second:

| | 813d440 | 81e1f4d |
|---|---|---|
| mix | 12,801, 14,043, 13,328, 13,979 | 13,693, 14,908, 15,598, 14,387 |
| 1 KiB get | 31,022, 35,265, 32,347, 32,926 | 33,055, 32,601, 33,407, 31,561 |
| 64 KiB get | 13,466, 14,284, 14,648, 13,816 | 14,202, 14,929, 14,136, 15,912 |
| 1 KiB put | 9,943, 9,673, 10,446, 9,188 | 10,244, 9,836, 9,771, 9,757 |

An earlier series, with the same request paths, does not confirm the mix's gain. † marks runs in which the vCPUs waited over a minute for the host.

| | 813d440 | with the changes |
|---|---|---|
| mix | 15,789, 13,790†, 13,288† | 14,310, 15,625, 14,663 |
| uniform 64 KiB get, 5 GiB | 3,887, 2,344†, 3,343† | 3,536, 4,106, 4,671 |

Six paired rounds of the mix gave 0.94 to 1.06.

## Not adopted

**Pebble's options.** `BenchmarkGroup` with 3 million keys and one replica, µs per uniform lookup, five variants at a time. The noise exceeds the differences.

| options | block cache of 256 MiB | of 32 MiB, two runs |
|---|--:|--:|
| 4 KiB blocks, two-level index, Snappy (kept) | 14.4 | 11.4, 14.3 |
| index blocks of 256 KiB | 13.2 | 9.9, 15.8 |
| those, without compression | 12.4 | 10.3, 8.8 |
| those, with data blocks of 2 KiB | 14.7 | |
| of 8 KiB | | 14.1, 12.5 |
| of 16 KiB | 10.4 | 14.8, 12.3 |

Only no compression won every time, by 1 to 5 µs. Its cost in disk space and page cache was not measured, and in the cluster's profiles Snappy's decoder had at most 0.5%.
The wrong guess was that Pebble would offer the largest gain. Its time is CPU cache misses, spread over the block cache's map, filters, index blocks and key comparisons. A lookup already uses one iterator for all of its keys.

**Admission of small bodies at their second miss.** Insertion and eviction are 1.8% of the profile, so only the hit rate could justify it. A simulation with the real chunk cache, full of 1 million random keys, gave these percentages:

| keys, distribution | first million gets | gets 3 to 10 million | gets 30 to 60 million |
|---|---|---|---|
| 3 million, Zipf 0.99 | 78.7 to 74.4 | 88.0 to 86.3 | 88.1 to 89.3 |
| 2 billion, Zipf 0.99 | 47.1 to 42.3 | 53.7 to 53.7 | 53.8 to 60.0 |
| 100 million, Zipf 0.7 | 9.2 to 5.7 | 12.3 to 13.3 | 12.2 to 20.2 |
| 5 million, uniform | 19.1 to 17.9 | 19.8 to 19.3 | 19.8 to 19.4 |

It wins only while popularity stays fixed for over ten times the cache's entries, and loses after every shift. It is worth another look with a real trace.

Not built, with their bounds from the profile: admission to the head cache (2.2%, mostly first-touch page faults); long-lived handler goroutines (stack growth, 1.7%); overlapping a storage node's index searches (1.2%).
Sending a batch's fetches to fewer nodes would save a third of those messages with 6 nodes and none with 600, and would skew their load.

## What remains

At 1 KiB, the gateway's system calls are 25% of all CPU, Pebble's point reads about 15%, and a storage node's two system calls per body 6%.
At 64 KiB, AES-GCM is 18%, BLAKE3 6%, copies in user space 8% and system calls 41%; nothing cheap is left there.

A load of 5.2 million keys into one tenant starts range moves, which ran for 13 minutes beside these gets. With their compactions they took up to a fifth of the CPU, so a measurement right after the load includes some of that.
