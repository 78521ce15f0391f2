# Write rounds

**Problem.** A put passed five independent delays: the gateway's stores (8 ms) and commits (2 ms), the storage node's group commit (up to 2 ms), the leader's entry
(up to 16 ms) and the log's sync (up to 2 ms). The last three followed batch sizes, so they also delayed overlapping puts on an idle cluster.

**Design.** The gateway's `pace.Controller` decides. Unpaced, nothing waits. Paced, stores leave every 24 ms (16 ms from 12,000 writes/s on), commits 8 ms later,
and puts with late receipts every 8 ms. A leader proposes at once. Only from 1,000 commit requests per second does it wait, until 1 ms after the gateways' next commit time.

## Measurements

Runs of 4 s on 6 server cores of a busy virtual machine, with 20,000 keys and the generator of 33f4980. The same binary varied by 30% between runs, so counts of
system calls are the better evidence. CPU time is µs per operation for gateway + control + storage. `flat` is `writes` without its burst.

| load | before | put p50, ms | with rounds | put p50, ms |
|---|---|--:|---|--:|
| `writes`, 500/s | 620 + 912 + 616 | 10.1 | 601 + 1,145 + 606 | 4.1 |
| `writes`, 2,000/s | 303 + 307 + 388 | 15.6 | 328 + 569 + 343 | 4.4 |
| `flat`, 5,000/s | 105 + 129 + 75 | 20.2 | 99 + 111 + 38 | 22.1 |
| `flat`, 15,000/s | 58 + 59 + 31 | 20.6 | 55 + 53 + 20 | 23.9 |

These are single runs of the first version, whose commits followed after 5 ms. The low latency of an idle cluster costs a quarter more CPU time at 2,000/s.

| further change | own gain on `flat` at 5,000/s |
|---|---|
| One batcher for puts and deletes, and commits after 8 ms in place of 5, at the time of a lookup round. Two batchers made two entries, and stores often took over 5 ms. | Context switches of the control nodes: 13,100 and 12,300 per second to 9,200 and 9,500, on a contended host. |
| The followers that receive an entry at once are the leaders of the other groups. They used to rotate with the term, so a round woke all six nodes. | Log syncs: 426 to 322 per second. Context switches: 9,200 and 9,500 to 7,900 and 8,100. The gain in CPU time was within the noise. |
| One index group in place of three, as a bound for one node that leads all groups. | 144 syncs per second, and 81 or 83 µs in the control nodes against 104 to 118. Nothing at 15,000/s. Not adopted: leaders would have to spread again during a burst. |
| A paced commit delays the node's next log sync by 1 ms, so that the entries of three groups share it (`experiments/small-puts/shared-log-sync.patch`, against 9860038; run `scripts/generate.sh`). | On `mixed`: 306 to 202 syncs per second, but 84, 69, 86, 101 and 126 µs in the control nodes against 80, 69, 79, 108 and 86. The timer's wakeups probably cost what the syncs save; the guess was a gain of 12%. Not adopted. |

## The work per put

With 25,000 overwrites of 1 KiB per second, four changes together took 135, 139 and 122 µs per put against 156, 158 and 148, in alternating runs with up to 28% steal time.
In two earlier pairs they took 160 and 139 µs against 153 and 134, with a backlog in the first. They were not timed one by one. Shares are from one profile before and one after.

| change | share of its role |
|---|---|
| A put wakes once for its receipts, not once per member, and a round is one allocation. | Gateway, `attemptWrite`: 11.7% to 10.3%. |
| Pins are appended to a list, which is sorted only when it is full or for a deletion. | Storage: 5.3% to 2.1%. |
| A reference that its own batch removes is not written. | Control, memtable insertion: 33% to 25%, part of which is fewer page faults. |
| Replicas reuse the messages of decoded writes. | Control, decoding: 5.6% to 2.7%. |

Less heap headroom (`GOGC=30`) did not lower the control nodes' CPU time, although first touches of memory were 26% of their profile: most of the growth is live memtables and results.

## Against 0.1.0

Three alternating rounds of `writes`, with every other change up to that day. The burst of the run at 2,000/s is paced, which sets its p99.

| rate | 33f4980: µs per operation | put p50, ms | now: µs per operation | put p50, ms |
|--:|---|---|---|---|
| 500/s | 1,563, 1,700, 1,398 | 9.5, 10.7, 9.5 | 1,656, 1,647, 1,293 | 2.9, 2.4, 1.8 |
| 2,000/s | 768, 728, 698 | 14.3, 18.0, 15.3 | 985, 892, 743 | 2.6, 6.3, 2.0 |
| 20,000/s | 119, 123, 116 | 23.0, 22.7, 22.0 | 97, 90, 83 | 24.4, 24.4, 24.2 |

The target of 2x at 20,000/s is missed: the ratios are 1.23, 1.37 and 1.40. In the one run of `mixed` at 35,000/s, put p99 was 70 ms against 46; both missed the limit for gets.

## Which limit ends the score

Runs of 4 s on 6 server cores of a shared machine, whose load average was 13 to 130. Cells are get p99 / put p99 in ms, from one run of 6af28bf.

| workload | rate: p99 | first limit |
|---|---|---|
| `mixed` | 20,000/s: 8.6 / 37; 28,000: 10.0 / 42; 39,000: 11.3 / 41; 55,000: 21 / 58 | gets |
| `small` | 50,000/s: 8.0 / 40; 70,000: 12.7 / 42; 98,000: 25 / 62 | gets |
| `writes` | 14,000/s: 88 / 184; 20,000: 20 / 50; 28,000: 25 / 56 | gets; no rate passed |
| `large` | 7,000/s: 12.7 / 53; 10,000: 7.5 / 45; 14,000: 7.7 / 41; 20,000: 107 / 130 | both |

So the intervals stay. These lost or were inconclusive:

| option | result |
|---|---|
| Rounds of 16 ms | `mixed` at 28,000, 39,000 and 55,000/s, one pair: 10,718, 12,598 and 13,825 operations per CPU-second against 12,486, 13,538 and 14,849, with no better get p99. `large`, six pairs: a median put p99 of 48 ms against 57, but all twelve runs missed the limit for gets. |
| Rounds of 8 ms, commits after 4 ms | The same rates of `mixed`: 10,036, 10,844 and 12,976. |
| Rounds of 16 ms while over 0.5% of recent writes take over 45 ms (`experiments/small-puts/short-rounds-when-late.patch`, against 6af28bf) | `large` at 10,000 and 14,000/s, three alternating rounds: 0 of 6 runs passed against 5 of 6. Median put p99 was 42 ms against 44, but get p99 was 14.4 against 9.3, and operations per CPU-second fell by 14%. On `mixed` at 28,000 and 39,000/s it was the reverse: 3 of 6 passed against 0 of 6, with a median get p99 of 12.4 ms against 14.5. Undecided; repeat on an idle machine. |
| Lookups every 1 ms | Get p99 was lower in 5 of 8 pairs on `small` and `mixed`, which is within the noise. Worth repeating on an idle machine. |
| A backlog threshold of 250 µs for short jobs too | `small` at 70,000/s: get p99 of 12.9 and 15.6 ms against 9.3 and 22. No clear difference. |

**The descriptor table.** Waiting puts hold connections, so a burst opens new ones. Linux doubles a process's descriptor table on demand, and each doubling blocked
the gateway's accepts for an RCU grace period. The gateway now sizes the table at startup. Of 2,100 consecutive new connections, 5, 3 and 5 took 22 to 114 ms before,
each at a doubling; now none takes over 20 ms. On a new cluster, `writes` at 14,000/s had a get p99 of 5.9, 16 and 6.8 ms against 21, 11 and 20.

That may explain some isolated runs with a get p99 near 100 ms, but not all: one later run of `mixed` at 39,000/s had 195 ms. The generator's table doubles too. Sizing it in advance made the burst worse
(get p99 of 65, 52 and 106 ms) for an unknown reason, so the generator is unchanged.

## Roofline

µs per overwrite of 1 KiB, derived from the shares of a profile at 25,000/s that totals 145 µs.

| work | µs | bound by |
|---|--:|---|
| The client's socket | 13 | one request per connection |
| BLAKE3 on the gateway and three members | 7 | one chunk is hashed serially |
| Encryption and copies of three bodies, and their file writes | 12 | bytes, and new pages in the page cache |
| Three memtable insertions on each of five replicas | 21 | dependent cache misses in the skip list |
| The rest of apply | 14 | five replicas |
| Log and segment syncs, with the log's writes | 10 | rounds per second, and so the limit of 50 ms |
| HTTP, tasks, messages, scheduling and allocation | 68 | nothing physical: the remainder, in a flat profile |

So this design's bound is about 75 µs, where 2x needs about 58. Going below it needs fewer replicas that apply, or no reverse index. Neither was built:
their bounds were measured at 1.1x each on `writes`. Followers could also commit batches of half a memtable, which Pebble sorts and does not insert. That was not tried,
because much smaller batches already lengthened the tail ([index-cpu.md](index-cpu.md)).

## A margin for slow disks

With rounds of 24 ms, put p99 is 35 to 40 ms, so 10 ms more in the disks fails the limit. Rounds are now also short while over 1% of the small writes of the last second took 22 ms longer than their interval.
The runs are on separate machines. "Paired" means both variants at once, on 3 server cores each, with the sides swapped each time.

| option | result |
|---|---|
| Always 16 ms | `writes` at 10,000/s: put p99 of 30.6, 29.7 and 33.0 ms against 43.8, 37.9 and 37.6. But in four paired runs it cost 8 to 13% on `writes` at 7,000/s, and 11 to 15% on `mixed` at 8,000/s. So a round takes about 6 ms of CPU time. |
| Short while 0.5% take 18 ms longer | `large` at 9,000/s: nearly always short, 3,517, 3,910 and 3,484 operations per CPU-second against 3,979, 4,151 and 3,824, and no better put p99. |
| Short while 1% take 22 ms longer (chosen) | `large` at 6,000/s with 8 ms added to each log sync: put p99 of 46.3, 46.1 and 117 ms (23% steal time) against 57.9, 54.8 and 63.5, at medians of 3,197 and 3,098 operations per CPU-second. Without the delay: 48.1, 42.2 and 48.6 ms against 61.2, 88.6 and 44.3, at 3,244 and 3,340, with up to 21% steal time. |

The margin is 8 ms of sustained delay. A single stall still delays the puts of its own round.

## One wait, and an interval that follows the load

This replaces the fixed intervals above. A put's p99 was 38 ms at any real load, also on idle cores: up to 24 ms for its stores, and then for a commit time 8 ms after them.

- The last put of a round to get its receipts sends all commits at once. A timer of 8 ms remains for a round with a slow member.
- The interval is 8, 16 or 24 ms. It grows by a step for each 400 ms in which the gateway's cores were 42% busy, shrinks below 34%, and is one step longer for each 3,000 writes/s, because a gateway cannot see the other nodes' cores.
- From 500 writes/s, writes have rounds even if reads are not paced. [chosen-placement](chosen-placement.md) has that gain.

Runs of 3 s, alternating, with other work on the disk and the host. CPU time is µs per operation over all servers.

| `small` at 30,000/s on 8 cores | CPU time | put p50, ms | put p99, ms | steal |
|---|---|---|---|--:|
| fixed commit time, 24 ms | 59, 63, 64, 58 | 23.9, 25.3, 33.5, 24.2 | 37.9, 53.0, 140, 37.6 | 4% |
| commit at once, mostly 24 ms | 60, 57, 58, 61 | 18.4, 17.5, 17.7, 12.9 | 38.7, 43.8, 33.3, 28.3 | 2% |
| commit at once, 8 ms | 68, 67, 73, 69 | 7.9, 7.9, 9.7, 9.2 | 20.0, 14.7, 94.7, 37.1 | 1% |
| 33871786, in a later series | 65, 63, 65, 63, 63 | 23.3, 24.6, 23.2, 23.4, 23.9 | 37.6, 45.8, 161, 88.6, 69.1 | 20% |
| the defaults, with every change up to a9a3244e | 54, 54, 59, 56, 53 | 9.7, 9.6, 10.4, 10.9, 10.2 | **15.9, 16.4, 17.9**, 26.8, 154 | 21% |

So the second wait was 6 ms, and removing it costs nothing. Short rounds cost 9 µs per operation here, which is 3.3 ms per round.

| tried | result |
|---|---|
| Thresholds of 32% and 24% | That load stayed at 24 ms: it uses a quarter of the cores itself, and kernel workers count too. |
| Stolen time counted as busy | It stayed at 24 ms again, on a host that withheld 15%. |
| 32 ms, and 12 ms | `writes` at 9,000/s on 4 cores, two calm rounds: 152 and 148 µs, and 183 and 167, against 159 and 160 at 24 ms. A gain of 6% is not worth a margin of under 10 ms to the limit. |
| Writes counted at their commit | A new wait then lowers the first window's count by up to a quarter (calculated), so the trial had to accept half the rate. They count at their start now, and it needs three quarters. |
| Bulk writes in rounds | 17,200 and 25,000 keys/s against 25,600 and 28,100 without, since 512 workers wait for their replies. They no longer count toward the rate. |
| One trial, at the start of pacing | Writers that wait for replies could pass it at 8 ms and be slowed later at 24 (found by reading). Each longer interval repeats it. |

The score itself was not measured: on the shared disk, `writes` missed the limit for puts at random rates in every version.

## The check for a duplicate at a distance

With 50 ms between nodes, the lookup before a put of 16 KiB or more cost a whole round trip, and the search for a large value nearly two. After 6 slow checks in a row, only tenants with recent duplicates get one, and 1 put in 32.
A put of 64 KiB now takes 4.1 round trips in place of 5.2, and one of 5 MiB 5.3 in place of 6.9; the protocol needs 4. A shorter timeout would still have cost most of the wait, and lost the duplicates of a busy cluster.
