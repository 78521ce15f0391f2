# The tail of get latency

**Problem.** Get p99 reached its 10 ms limit at about 60% CPU, so the tail and not the cost per operation limited the rate.

**Method.** Temporary histograms in the gateway timed each stage. With `small` at 110,000/s on 8 cores of a quiet machine, p50 / p99 in ms were about:
waiting for the poll 1.1 / 3.3, reading the batch 0.4 / 1.6, the lookup 0.5 / 3.0, waiting to be served 0.5 / 2.4, and a fetch 0.4 / 2.4. No stage dominates.
Each has a tail of about one scheduler slice (2.8 ms, enforced at 4 ms ticks), and garbage collections add a few long stalls.

On a shared host, CPU per operation varied by a factor of 2 between consecutive runs. Running both variants at the same time, on 4 server cores each and with the sides
swapped every round, brought the difference between equal variants to about 3%. That works for CPU, not for latency.

## Kept

**A tenant directory without pointers.** Marking took 20 to 35 ms of every 3 s in the gateway and in each control node, and a lookup needs most of the control nodes.
The wrong guess was the caches, which have no pointers. Two thirds of the live objects were 40,000 decoded tenant records, which a control node held twice. As encoded
records in one string, a control node's mark went from 29-36 ms to 3-6 ms, and the gateway's from 21-46 ms to 8 ms (`gctrace`, on a busy host).
Get p99 in ms at 110,000/s, three alternating runs of four settings each: a median of 8.5 (6.5-149) before and 7.3 (5.9-17.9) after.
The first run of the old commit had a noisy host; without it the medians are 7.2 and 7.3, so the gain is in the stalls and not shown in p99.
With `mixed` the gateway still marks for 16 ms every 1.5 s at 50,000/s, because cached bodies of over 8 KiB are separate objects.

The same profile showed that profile-guided optimization makes `sha256.Sum256` allocate, which was 15% of the gateway's allocated bytes. Token hashes now use a pool.

**Time slices of 300 µs** (`sched_setattr`, which needs no privilege). In the same runs, 12 pairs: a median p99 of 8.6 ms without and 7.0 ms with, better in 9 pairs, at equal CPU.
The run with short slices was always the second of its pair.

**One session for a local cluster.** Each node had its own session and so its own autogroup, which gave the gateway's 3 busy threads together the weight of one storage node.
With `small` one session made no clear difference (medians 8.4 and 7.3 ms, within the noise). With `mixed` at 45,000/s, raising the gateway's weight took p99 from 9.3, 12.0 and 11.5 to 9.7, 9.7 and 7.9 ms,
and the wait for the poll from 4.3-4.9 to 3.0-3.2 ms.

## Lost

In operations per CPU second, without and with the change.

| change | peers' mix | other rows |
|---|---|---|
| Large values bypass the response buffer, with the headers held by `MSG_MORE` | 12,135, 10,138 and 11,637, 9,916 | 64 KiB get: 12,719, 12,973 and 12,776, 13,990 |
| On top of that, `sendfile` from memory files of the hottest bodies | 10,461, 11,817, 13,384, 11,512 and 10,583, 11,969, 13,876, 12,086 | 64 KiB get: equal; 4 MiB get: 499, 485 and 374, 357 |
| Reused goroutines for serving, so that stacks stay grown | 10,792, 12,280 and 11,262, 12,153 | |
| No handoff of the queue before a cached value of up to 256 KiB | 11,740, 10,783 and 11,743, 10,795 | |
| Recycled request objects | 10,615, 10,813 and 10,705, 10,811 | 1 KiB get: 26,708, 25,896 and 26,523, 28,277 |

`sendfile` looked certain: zeroing new socket pages was 27% of the gateway in one profile. In a later profile it was 12%, so much of it was probably the host faulting pages in.
`sendfile` then pays a lookup and a reference count for each 4 KiB page, and wakes the receiver for every 64 KiB. It may still win on a real network card, which was not available.

`experiments/gateway/sendfile-from-memory-files.patch` (the first two rows) applies to c19662f, and `recycled-workers-and-requests.patch` (the others) to 1f78e07.

## The peak on 20 cores

`small` on 3 gateways had a get p99 of about 20 ms at 160,000/s and at 240,000/s alike. A tail that ignores the rate is not queueing. There were three causes.

1. **The first touch of memory.** The runs lasted 4 s, on a new cluster whose heaps were still growing, and this guest returns free pages to its host.
   On one cluster, consecutive 8 s runs at 160,000/s had a p99 of 15 s and 1.1 s, and 4.2 ms once the heaps had their size. The scenario now warms up first.
2. **The generator.** At 320,000/s it needs 8 or more of its 12 cores. It took 3 s or more to clear the backlog of its own start, and its lag was then all of the measured latency.
3. **Run queues.** After both, 320,000/s had a p99 of 13 and 14 ms on a quiet host, and 11 to 27 ms per second on a slower one. A trace of the scheduler (`perf record -e sched:sched_switch -e sched:sched_wakeup`, three times 0.3 s) shows
   3.4 to 3.8 of the 20 cores idle, while 11 to 12 threads are runnable and wait. The wait for a core has a p99 of 2.3 to 3.2 ms, and a get passes through about eight threads.
   The guest's kernel is started with `sched_vcpu_pack=15`, which may be why threads wait beside idle cores; that was not tested. So the limit is 50 µs of CPU per operation, at which the cores are over 80% busy.

Tried against the third, by switching one warm cluster between variants in random order. Get p99 in ms, three runs of 6 s:

| variant | `small`, 280,000/s, 20 cores | `mixed`, 55,000/s, 8 cores |
|---|---|---|
| unchanged | 53, 9.5 | 4.9, 23, 5.1 |
| ask one more node for its term than a quorum needs | 29, 18 | 11, 4.6, 25 |
| 32 reads and 16 responses per goroutine in place of 64 | 33, 14 | 4.9, 5.1, 23 |
| 2 more threads for each gateway and control node | 23, 16 | 7.8, 5.5, 46 |
| all three | 24, 17 | 4.9, 4.7, 14 |

In the third run on 20 cores, the host withheld 510 CPU-seconds and no variant reached the rate. None was kept: on a quiet host they are equal, each costs up to 4 µs per operation,
and the host's other guests change p99 by 5 times. Separate cores for the gateways did not help either, in runs that the generator's lag dominated.
`experiments/gateway/tail-latency-switches.patch` applies to a8f5be9.

## Work that all replicas do at once

A later search for the tail logged every turn and lookup above 4 ms, and each process's CPU time in slots of 230 ms. It found these causes, besides those of [loop-turns.md](loop-turns.md).

| cause | evidence | change |
|---|---|---|
| The first touch of a huge page | Turns of 6 to 8 ms, about 5 times a second on a leader. Every round needs the terms of all three leaders. | [heap-prefaulting.md](heap-prefaulting.md) |
| Request counts | 300 ms on five nodes, every 6 s | [metering.md](metering.md) |
| A standby reads its 4,096 keys | 35 to 45 ms on each of two leaders, once a second. In the quiet part of one run, those slots had a p99 of 7 to 11 ms and the others of 5 to 7. | It gets a quarter of the throttle's share. |
| Compactions | 70 to 80 ms per slot on each compacting replica, for seconds, with a p99 above 40 ms on 5 cores | The same, until a flush overlaps them. |
| Memtable flushes | From reading: they had no throttle, and all replicas fill their memtables at the same entry. | The same, for at most 3 s and a quarter of the time since the previous flush. |

The gains of the last three were not isolated. With the flush throttle and the new loop together, 22 s of `writes` at 14,000/s had a get p99 of 25 and 45 ms against 153 ms,
but the generator lagged by 107 ms in the old build's one run.

**Wrong guesses.** No garbage collection ran in the logged seconds. A leader served a lookup within 1 to 2 ms at p99, so its locks were no cause either.
Reading uncached heads on the loop in place of a worker, and a third thread per control node, changed nothing beyond the noise in at least three runs each.

## What is left

A get's cost in the gateway is half kernel time, most of it the loopback send, which includes the receiver's TCP processing and wakeup. No function of ours has over 2%.
