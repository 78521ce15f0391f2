# The cost of rounds on the control nodes

## Problem

Control nodes cost 20 of the 49 µs of a streamed `small` request at 60,000/s, and over half of the total at 5,000/s. An earlier count gave 2.7 to 3.1 ms and 41 to 48 thread wakeups per write round,
40% of them the runtime's monitor thread, and 240 to 340 µs per read round. The plan was to remove goroutine handoffs and blocking syncs.

All runs here: the default cluster on 4 reserved server cores of a busy virtual machine with a shared disk, `bench --multiplex`, 60,000 to 200,000 keys, slots of 2 to 4 s, alternating, medians of 3.
No answer was wrong. One compaction adds up to half to a slot's control CPU time, so differences below 10% are weak evidence; counts of wakeups are steadier. µs are per operation.

## Profile

`small` at 30,000/s with 3 groups, by `perf`, before the changes. Control nodes took 30 µs.

| part | share |
|---|--:|
| Apply on five replicas; half of it is insertion into the memtable | 19% |
| Requests and Raft frames on the reading task | 18% |
| Sending | 11% |
| Go's scheduler, with the sleep in `epoll_wait` | 12% |
| Receiving and decrypting | 8% |
| Log writes and syncs | 6% |
| The standby's reads | 6% |
| Uncached lookups, and list scans | 6% |
| Building entries | 4% |
| The monitor thread | 3% |

Appends, term checks and cached lookups already ran on the reading task. The monitor thread has 30% of the wakeups, but they are the cheapest ones.
**A build with cgo misleads:** it cannot set the timer slack, and its monitor thread woke twice as often. Time only `CGO_ENABLED=0` builds.

## Roofline

| | bound | measured now |
|---|---|---|
| A node that only reports its terms | 42 to 55 µs, the microbenchmark of a process that wakes, decrypts and replies | about 75 µs: sleep and scheduler 18, send 18, receive 12, the handler 10, the loop's polls 6, and the rest |
| A read round on the control nodes | 3 such nodes: 130 to 165 µs | about 280 µs, besides its keys (derived from the profile) |
| An entry with one put | 3 synced appends at 70 µs, and 7 messages received at 50 µs: 560 µs | 660 µs, the slope between 200 and 800 puts/s on one group |
| A whole unbatched put, all roles | | 1.4 ms by the same slope; 1.8 ms at 800/s and 3.0 ms at 200/s, with idle cost |

The slope is low, because caches are warmer at 800/s and some puts share an entry. It is not the earlier figure's method, which took the difference of two round intervals on 60 storage nodes, so 5 ms against 1.4 is no measured gain.
What remains is flat, and mostly cache misses after a sleep. The lever is the number of rounds: at 1,000 read rounds/s, they are over 9 of the 19 µs at 30,000/s.

## What was kept

| change | own gain |
|---|---|
| **One index group for a cluster of one cell**, in place of 3 | Control µs: `small` 92 to 67 at 5,000/s, and 27 to 20 at 30,000/s; `writes` 71 to 57 at 18,000/s. 11 to 20% of the total. |
| Up to 32 uncached heads, and entries of up to 64 writes, on the event loop | `small`: 93 to 88 µs at 5,000/s, and 28.8 to 26.2 at 30,000/s, where wakeups fell from 11,200 to 9,400 a second. |
| Two witnesses and a hedge; the answer leaves from the loop; the standby gets 1,024 keys a second in place of 4,096. Timed together. | At 5,000/s: 108 to 92 µs, and storage 31 to 28. At 30,000/s only storage's wakeups fell, by 10%: control was 27.0 before and 30.7 after, probably by compactions. |
| Lookups do not wait for a commit; requests wait for an entry in flight; lists join the read round. Timed together. | `writes` at 10,000/s: 78 to 73 µs, and get p99 9.2 to 7.9 ms. Nothing at 1,500 and 18,000/s. A list takes 1.0 round trips in place of 2. |
| A batch's cached heads are found in overlapping steps | 0.69 to 0.32 µs per key in `BenchmarkGet`; not timed in a cluster. |

Together, on e2160466 with only these commits added:

| workload | control µs | all servers, µs | each pair's total | client µs | get p99, ms | put p99, ms | steal time |
|---|---|---|---|---|---|---|---|
| `small`, 5,000/s | 96 to 69 | 183 to 149 | 207/150, 183/149, 182/146 | 69, 69 | 4.9 to 4.1 | 73 to 51 | 2 to 15% |
| `small`, 30,000/s | 26.6 to 19.4 | 56 to 48 | 61/59, 55/48, 56/45 | 25, 25 | 6.7 to 6.7 | 47 to 88 | 0 to 20% |
| `writes`, 8,000/s | 83 to 63 | 170 to 146 | 177/167, 164/140, 170/146 | 50, 50 | 6.7 to 6.3 | 43 to 43 | 0% |
| `mixed`, 8,000/s | 62 to 42 | 160 to 131 | 162/131, 160/131, 150/120 | 65, 64 | 5.7 to 6.9 | 60 to 46 | 0 to 18% |
| 15% absent keys, 5% lists, 20% writes, 40% with TTLs of 2 to 20 s; 12,000/s | 59 to 41 | 115 to 90 | 120/89, 112/104, 115/90 | 44, 42 | 5.6 to 5.9 | 39 to 42 | 0% |

Put p99 ranged from 38 to over 400 ms with either build, probably by other users of the disk. **The p99 of gets did not fall.** A log of every batch of lookups above 5 ms, over 18 s at 40,000/s, had nearly all
of them inside one garbage collection of the gateway, with all three leaders late at once. The control nodes' collections and commits caused almost none, so their settings stayed.
On reserved cores that did not recur ([collector-tail.md](collector-tail.md)).

### Reading on the loop without waiting for a disk

Pebble has no read that fails on a miss of its cache, and its file interface does not say who reads. A reader can also wait for another goroutine's read of the same block.
So `eventloop.WaitGate` counts the table reads of a group, whoever makes them. No job starts during one, and one that begins replaces the runners of the jobs in progress.
An index that mostly misses its block cache thus uses the workers, as before. `preadv2` with `RWF_NOWAIT` was not built: new kernels start a readahead from it, which can block.
With `strace` delaying each of about 200 table reads by 700 ms, a cluster with 3 MiB caches held no election and failed no request (one run at 100 requests/s).

A commit held the readers' lock for up to 6 ms per 500 records, and nearly every batch has an absent key. A reader now opens its iterator without the lock, and checks afterwards that no entry has touched its keys' modification slots.
Otherwise it could return a head that the cache does not show yet, and a later get would go back.

### One group

At high rates the gain shrinks. On 8 cores with 2 gateways, `small` took 39 and 33 µs in all at 80,000/s, and 33.5 and 32.0 at 120,000/s, where the generator's lag set both tails.
With 750,000 keys and a quarter of the control nodes' caches, where three leaders have three times the cache, it was 39.9 against 39.2 at 70,000/s. 3 million keys were not run.

Clusters of several cells keep 3 groups per cell. By calculation, one leader of a full-size cell would need 3 cores for its uncached lookups alone. Existing clusters keep their groups, because none can be removed.
One node could lead all groups of an idle cell and share their frames, syncs and witness calls; that needs a scheduler that follows the load, and was not built. As it is, the groups of a cell have different leaders and witnesses, so there is no call to share.

### Witnesses

The spare is the witness that answered last when all three were called. That happens every 200 ms, after 3 ms without a quorum, and after a failure. So a group with few writes behaves as before, and a spare is never far behind.

A review found that this held only while writes continued: the spare of a group that became idle never got the last 200 ms of positions. One witness with an empty disk and a rollback could then hide those writes.
A skipped position now starts a timer of 200 ms, which sends the spare the newest one. That adds at most 5 calls per second, group and spare (calculated).

### Entries and granted rounds

A leader used to wait for the gateways' grid of 8 ms. It now proposes at once, and holds later requests for at most 5 ms while an entry is in flight, or from 1,000 requests a second on.

Above 5,000 requests for lookups per core and second, a leader doubles an interval that all gateways keep, from 1 to 16 ms. Only unit tests and a model of 1 to 600 gateways show it working:
12 real gateways on 4 cores saturated the machine first, and took 214 against 217 µs with and without it.

## What lost

`experiments/control-rounds/syncs-and-apply.patch` applies to 099ba243; `CERTKV_EXPERIMENT` selects `syncer`, `loop`, `apply` and `late`. Unbatched puts on one group:

| at 800 puts/s | control µs | their wakeups per put | all processes, µs | the server cores' busy time, µs |
|---|--:|--:|--:|--:|
| The log's goroutine blocks in `fdatasync` (kept) | 868 | 24 | 1,803 | 1,891 |
| It waits for an asynchronous sync (`syncer`) | 815 | 20 | 1,717 | 2,038 |
| The loop writes the log, syncs it asynchronously, and applies short entries (`loop,apply`) | 673 | 10 | 1,617 | 1,913 |

**The guess was that this is the main gain.** Wakeups do fall by 60%, and the monitor thread's by 90%. But a kernel worker runs an asynchronous sync, and no process is charged for it: the cores were as busy as before, at 200 puts/s too (3,287, 3,548 and 3,343 µs).
That column includes two idle clusters, equally in each row. A write on the loop can also block on the file system's journal, which would stop heartbeats and term checks. So neither was kept.

| also tried | result |
|---|---|
| Followers apply once a second or per 512 KiB, and the leader applies short entries on the loop (`late,apply`) | `writes`: 434 against 422 µs at 1,500/s, and 69.8 against 69.1 at 12,000/s. As in [index-cpu.md](index-cpu.md), larger batches gain nothing. |

## What is left

A write costs the control nodes about 120 µs in `writes`, at any rate that fills its rounds. On a follower, during 14 s with one compaction: decoding and checking commands 19%, memtable insertion and sorting 16%, flushes 8%, the compaction 29%, and messages and the scheduler most of the rest.
That is flat, so only fewer applying replicas or fewer records per write would change it much.
