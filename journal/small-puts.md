# The CPU of a small put

## Problem

A 1 KiB put cost 150 µs over all servers, and half of etcd's cost is 108 µs. The gateway had half of it, although its two system calls are a fifth of that half.
Each put had a goroutine that grew its stack (10% of the gateway), woke four times, and twice touched buffers that had left the CPU cache.

"Quiet" figures are from the peers' `put-1k` row (1,024 closed-loop clients, 5 s, 8 server cores) on a machine that ran nothing else. Of three alternating rounds,
the vCPUs waited for the host during the third, and it is given in parentheses. CPU is µs per put for gateway + control + storage.

## The suspected regression

| version, quiet | puts per CPU-second | CPU |
|---|---|---|
| a8770a3 | 7,190, 7,692 (3,612) | 72 + 38 + 29, 67 + 36 + 28 |
| 2840615 | 6,421, 6,646 (6,973) | 79 + 49 + 28, 79 + 41 + 31 |
| etcd | 4,638, 4,644 (2,797) | |

So of the fall from 1.99x to 1.4x, about 12% is code. The rest is the machine: here a8770a3 itself reaches only 1.55x to 1.66x. Side by side on loaded cores, in builds with cgo, 6184ab9 cost 2% and 7% more than a8770a3.
Two commits in between touch the path, and the split by role fits them: small bodies are copied into cache chunks (gateway), and followers apply every tick (control). They were not timed one by one.

## Adopted

| change | own gain |
|---|---|
| An attempt runs in the callbacks of its calls, and one timer per store request replaces a timer per put. A waiting write wakes once. | Gateway 79 to 59 µs, quiet, with early puts switched off. This includes other work on the tenant directory. |
| **Early puts.** The dispatcher starts a put that arrived whole (up to 16 KiB), and its handler runs in a batch after the commit. The server reads a constant request in its place. | Gateway 59, 59 (92) to 42, 44 (78) µs, quiet, by a switch. |
| Request results are in one append-only hash table per 8 s of retention, whose slots are prefetched per entry. A new group skips its memtables for unchanged keys before its first flush too. | Control 41 to 49 µs before, 35 µs after, quiet; the two were not separated. |
| The body index prefetches a batch's chains before the search for duplicates, and its shards are an array. | Storage 28 to 31 µs before, 26 to 28 µs after, quiet. Its share of a loaded profile fell from 16% to 8%. |

Together: 9,666 and 9,388 (4,571) puts per CPU-second, which is 2.08 and 2.02 times etcd, with a p99 of 48 and 47 ms. A 64 KiB put did not change in two loaded pairs.

## Not adopted

The two `fewer-` patches in `experiments/small-puts` apply to 364b3f8.

| option | result |
|---|---|
| Commits every 8 ms, 2 ms before the leader's entry (`fewer-commit-batches.patch`) | Quiet: 10,525 and 9,561 (4,175), and no change on open-loop `mixed` and `small`. With the generator on the same 8 cores: 6,050 to 6,900 against 6,170 to 7,900 in seven pairs, and a lower rate in five. A late batch probably waits a whole entry. |
| That, and stores every 16 ms, 11 ms before the entry (`fewer-store-rounds.patch`) | Quiet: 11,086 and 10,622 (4,534), but 9% fewer puts per second and a p99 of 62 ms. On `mixed` at 40,000/s and `small` at 80,000/s it saved -1% to 5% of all CPU, and put p99 rose from 29 ms to between 32 and 39 ms. |
| No caching of written values | No difference in three contended runs, against a guess of 4%. Most overwrites in the peers' mix are read again. |
| 64 MiB memtables | 176, 176 and 182 µs against 177, 183 and 212 on loaded cores. The gateway's share moved as much as the control nodes', so this is noise. |
| Pins in a list in place of a map | Written and not timed: with rare fences, sorting the list to bound it costs what the map does (reasoned). |
| Followers that ingest sorted tables | Not built. Memtable insertion is 6% of a put, and a follower would have to hold about 100,000 puts uncommitted to write tables of today's size, and sort them at a failover. |
| `fdatasync` as a raw system call, which would not wake the runtime's monitor thread (10% to 18% of a storage node) | Not built: a stalled disk would stop the whole process at its next garbage collection. |

A wrong start: the first profiles were of a build with cgo, which has no timer slack and allocates Pebble's memory differently. Measure what `make build` builds.

## What is left

Shares of each role in loaded profiles. Gateway: socket calls 30%, the scheduler 10% to 15%, first touch of heap pages 8%. Control: memtable insertion 13% to 17%, wakeups and syncs 20% to 25%,
first touch 9% to 20%, the leader's read 6%. Storage: syncs, writes and their wakeups 35% to 45%, hashing 11%, pins 6%.
The profiles of these short runs show no compaction, so a long run costs more: see [index-cpu.md](index-cpu.md).

## The control nodes again

A profile of `writes` at 20,000/s on 897f00c, with the kernel, totals 142 µs per operation: 58 + 59 + 25. Twice the score of 0.1.0 needs about 82.

| work | µs | bound by |
|---|--:|---|
| The clients' sockets | 16 | one request per connection |
| The nodes' sockets and TLS | 14 | rounds, and three copies of each body |
| Memtable insertions and searches | 18 | two dependent cache misses per skip list node, on five replicas |
| The rest of apply | 11 | five replicas |
| Log and segment writes with their syncs | 11 | rounds per second |
| BLAKE3 | 3 | |
| Scheduling, and the runtime's monitor thread | 13 | not physical |
| First touch of the heap | 4 | ends when it stops growing |
| HTTP, tasks, messages, caches and allocation | 52 | not physical, but no function has over 1% apart from copies |

The first six rows make 73 µs, so the target needs nearly all of the rest to vanish. These trials ran both variants at once, on 3 server cores each, at 8,000 to 9,000/s. Cells are the control nodes' µs per operation:

| option | without | with | outcome |
|---|---|---|---|
| Memtables of 8 MiB | 77, 90 | 95, 90 | Lost. |
| Followers apply every 400 ms, in runs of 5 s | 89, 87 | 81, 73 | |
| The same in runs of 25 s, without the burst and with half the keys | 88, 72 | 86, 72 | No gain, and get p99 at 16,000/s was 6.8, 10.4 and 7.9 ms against 5.6, 7.3 and 5.8. |
| Followers collect 1.6 MiB of entries, which should exceed half a memtable of 8 MiB, so that Pebble sorts the batch and bypasses the skip list | 84, 90 | 87, 91 | Lost, probably to the smaller tables. |
| Log appends as one direct, synchronous write (`experiments/small-puts/direct-log-writes.patch`, against 8ee1173) | 95, 118, 81, 84 | 94, 114, 79, 85 | Under 1% of all CPU time, for a second write path. |
| Heap headroom of 30% in place of 150% | 108, 117, 114, 119 | 105, 111, 112, 114 | 1 to 2% of all CPU time. Not kept, because it was not tried with a large block cache. |
| Puts offer no value to the leader's cache | 79, 82 | 77, 77 | 3% of all CPU time, but other gateways' first gets would miss. |

Four threads per control node in place of two gave a get p99 of 8.7, 5.9 and 5.8 ms at 16,000/s, against 5.6, 7.3 and 5.8.
So none was kept. The score ended at get p99, not at the cost: see [heap-prefaulting.md](heap-prefaulting.md).

A 64 KiB put took 1,102 µs in one profile: copies in user space 15%, first touch 13%, the sockets 18%, context switches 11%, AES-GCM 7%, segment writes 9% and BLAKE3 4%.

### Against 0.1.0

Three alternating runs on 6 server cores of a busy machine with a shared disk, near 7050c23. These are fixed rates on 10,000 to 30,000 keys, not scores.

| | 33f4980: per CPU-second | now | ratio of the medians | 33f4980: get / put p99, ms | now |
|---|---|---|--:|---|---|
| `writes`, 14,000/s | 4,404, 5,042, 5,174 | 5,477, 5,928, 6,139 | 1.18 | 12 / 40, 131 / 164, 80 / 181 | 23 / 86, 41 / 68, 8.7 / 45 |
| `dominant`, 7,000/s | 2,020, 2,069, 2,087 | 3,129, 4,172, 4,851 | 2.02 | 7.9 / 36, 8.8 / 54, 4.0 / 30 | 11 / 209, 5.4 / 48, 5.2 / 47 |
| 1 KiB puts, 1,024 closed-loop clients | 8,595, 7,398, 7,537 | 6,027, 7,494, 5,940 | 0.80 | | |

**Closed-loop puts have regressed**, as they had at 897f00c (6,351 in one run). The gateway takes 63 to 79 µs against 43 to 49. Its profile has cache misses wherever a put's coroutine resumes, where 0.1.0 ran callbacks,
and a separate TCP acknowledgement for many requests, probably because they wait for 40 ms. Suspending a put without a stack, like a get, was not built. The put p99 of `dominant` is unexplained.

| option, against 7050c23 | closed-loop gateway µs: without; with | outcome |
|---|---|---|
| A batch of frames reserves a pooled buffer for its copied bodies (`reserved-attachments.patch`) | 62, 66, 63; 68, 62, 57 | No difference. |
| Short rounds of 8 ms in place of 16 | 68, 62, 57; 55, 62, 52 | 6 to 11% more puts per second. But `writes` at 18,000/s had 6,489, 6,154, 6,008 and 6,828 operations per CPU-second against 6,015, 7,326, 7,083 and 6,484. |

`shortest-rounds.patch` uses 8 ms only from 20,000 writes/s on, which may keep the gain without the loss. It was not timed.
