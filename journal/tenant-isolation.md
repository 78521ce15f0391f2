# Isolating tenants, and overload

**Problem.** A tenant that floods the store may at most double the other tenants' p99. It raised their get p99 from 1.5 ms to 6-9 ms.
Two limiters each detected "other tenants are active": one in the dispatcher, for small requests over plain HTTP, and one for values above 1 MiB.
HTTPS, pipelined requests, chunked uploads, bulk requests, list pages and values of up to 1 MiB passed one or both.

All figures are from a quiet 32-core machine with 8 server cores. The other tenants send `mixed` at 7,500/s. Runs last 4 s, and there is one of each unless stated.

## The first two limiters

Others' get p99 in ms, in three alternating runs of 6184ab9 against 66bb8df, which added the limiter for large values:

| flood | before | after | the flooding tenant's rate |
|---|---|---|---|
| none | 4.4, 26.2, 5.5 | 1.5, 2.0, 1.5 | |
| small requests | 24.8, 12.7, 6.8 | 9.6, 7.2, 5.3 | 66,000/s in both |
| 25 MiB gets | 139, 237, 176 | 5.8, 8.7, 6.0 | 410/s, then 31/s |
| 25 MiB puts | 338, 175, 28 | 9.2, 8.6, 22.4 | 22/s, then 5/s |

Two lessons stay. Refusing a flood does not protect the others, because a 503 costs as much as a cached get and brings the next request sooner; so work is delayed.
And charging an upload's bytes in the queue of small requests delayed that tenant's own gets; so there are two shares.

## Where the time went

One tenant sent one kind of request at fixed rates, at 2840615. Alone, the others had a get p50 of 0.72 ms and a p99 of 1.5 to 1.7 ms.

| the tenant's requests | rate: others' get p50 / p99, ms |
|---|---|
| gets of up to 1 KiB | 10,000: 0.78 / 1.9; 20,000: 1.70 / 3.3; 40,000: 1.87 / 3.6; 80,000: 2.16 / 4.5 |
| puts of up to 1 KiB | 2,500: 0.69 / 1.8; 5,000: 0.76 / 2.8; 10,000: 1.87 / 4.4; 14,500 (its limit): 2.37 / 16 |
| lists of 1,000 keys | 100: 0.75 / 1.8; 300: 0.79 / 2.1; 1,000: 0.95 / 3.8; 2,200 (a flood): 29 / 153 |
| gets of 25 MiB | 11: 0.69 / 1.7; 23: 0.69 / 3.1; 31 (its limit): 0.71 / 2.6 |
| puts of 25 MiB | 5: 0.76 / 5.4 |

- **The largest step is not CPU.** Between 10,000 and 20,000 gets/s the flood switches on the dispatcher's pacing, and every tenant then waits for the 1 ms tick.
  That alone more than doubles the p99.
- A put delays others 12 to 16 times as much as a get, although it takes only 4 times the CPU. It had been charged as 6.
- A list page was charged like a put, whatever its length.

## Options

| option | outcome |
|---|---|
| Lower the one rate until the pacing stays off | About 10,000 gets/s on a store that serves 200,000. The top tenant of the skewed workloads would be limited. |
| Limit a tenant hard once it has exceeded a high threshold, until its backlog is gone | Not built. One failover gives a tenant at 40,000/s a backlog; at the low rate it would never drain it. |
| Adapt the rate to the others' measured latency | Not built. Their latency without the flood is unknown, and a stall of the machine or a busy store would punish the largest tenant. |
| Threads of low priority for the flood | Not built. A descheduled thread keeps its Go processor and locks, and blocks garbage collection. |
| A fixed share, with the excess kept out of the pacing | Chosen. |

`gateway/share.go` is the one mechanism, and `gateway/cost.go` has the weights. The dispatcher charges each request that it can identify, and restarts those over
the share from a timer, so that its pacer does not count them. Everything else waits in its operation. A bulk request is charged as a whole, so that
a refusal precedes all its writes, which then start spread over the reserved time. A list is charged for its limit, and refunded if the page is short.

## Each change

| change | others' get p99, ms |
|---|---|
| Excess outside the pacing, restarted every 1 ms | beside 72,000 gets/s: 3.8, and p50 0.93 (before, at 80,000: 4.5 and 2.16; alone in this run: 2.1) |
| Restarted every 250 µs | 2.65 against 3.8 |
| Restarted every 4 ms | beside a `small` flood, p50 1.61 against 1.34; not kept |
| A put costs 12 | beside a flood of puts: 2.7 at 6,000/s, against 16 at 14,500/s |
| Values of up to 1 MiB are charged | beside a flood of 1 MiB gets: 2.35 at 2,250/s |
| Scheduler slices of 100 to 200 µs for gateway and control threads | no difference above the noise beside small or 25 MiB floods |

**Wrong guesses.**

- A flood of lists, limited to 287/s, still gave 12 ms, where 300/s without a backlog gave 2.1. Its 2,048 connections had more work waiting than fits in a request's timeout, so
  the excess was refused, retried at once and refused again. Refused 25 MiB uploads did the same, and were also drained. A refusal for the share now comes only after the longest wait.
- Uploads of up to 1 MiB were first weighted at a quarter of larger ones. A flood of 256 KiB puts got 225 MiB/s and gave 7.7 ms, so all uploaded bytes now count alike.
- With a burst of one 25 MiB upload, the top tenant of `large` was delayed 224 times in 25 s. The burst is now three.

## Choosing the share

Others' get p99 as a multiple of their p99 without a flood (1.7 to 1.8 ms), and the flood's rate, from `measure.py floods other-floods` near 68c60af:

| flood | 12,000 units per core-second | 6,000 |
|---|---|---|
| `small` | 2.0x at 41,800/s | 1.2x at 21,000/s |
| 25 MiB gets | 2.2x at 24/s | 6.9x at 12/s; 1.7x in the median second |
| 25 MiB puts | 2.6x at 3/s, and put p99 2.1x | 1.6x at 1/s |
| 1 KiB gets; 1 KiB puts | 1.6x at 72,000/s; 1.4x at 5,500/s | |
| 1 MiB gets; 256 KiB puts; lists | 1.2x at 2,250/s; 1.0x at 281/s; 1.0x at 288/s | |

The share is now 10,000, and bytes beyond a value's first MiB weigh 6 and 64 in place of 4 and 32, which gives 25 MiB values about the rates of the last column.

**The cost.** Beside other tenants, on a gateway with 6 cores, one tenant gets at most 60,000 gets/s, 35,000/s of `small` (66,000 before), or 30 to 58 MiB/s of uploads
(128 before), even if the store could serve more. The two aims conflict there: a tenant above those rates doubles the others' p99 whether or not it saturates the store.
At 12,000 units no request of `large` (up to 24,000/s) or `writes` (up to 40,000/s) was delayed.

Lifting the share while the store is nearly idle was not built. The delay comes long before saturation: a flood of `small` gave 2.0x at 41,800/s, a third of what the store serves.

## Floods of 25 MiB values

**Problem.** With the share in force, 13 gets of 25 MiB a second still raised the others' get p99 2.9 to 49 times. Page faults and garbage collection had been guessed.
`runtime/trace` of the gateway, on a busy machine, and the p99 of each second showed three causes. The generator was none: its schedule lag stayed at 0.3 to 0.4 ms on the quiet machine.

1. **One copy stopped the gateway.** The cache's `bytes.Clone` of a fetched body took 80 to 154 ms, probably in first-touch page faults, and a copy cannot be preempted.
   A collection that began meanwhile took 160 ms to mark, and a connection's reader that assisted it waited 150 ms. `buffer.Clone` copies 256 KiB at a time and yields.
2. **Nobody polled the network.** A goroutine that the network wakes runs on the thread that polled, and the runtime starts no other poller for up to 10 ms. During the send of a
   large value the trace has gaps of 7 to 13 ms in which one goroutine runs and none is woken, with five processors idle. `runtime.Gosched` starts a poller, so `socket/transfer.go` yields after each MiB.
3. **Head-of-line blocking.** A fetch of 25 MiB held its node's bulk connection for 15 to 40 ms, and the others' values above 64 KiB waited. Bodies above 1 MiB now have `rpc.LaneLong`.
   Tenants still share that lane, so another tenant's uncached value above 1 MiB waits as before.

Others' p99 in ms, one run per row on a quiet machine, with 20,000 keys. The second flood of gets finds its values cached.

| changes | get, alone | first flood of gets | second | flood of puts: get / put (20 alone) |
|---|--:|--:|--:|--:|
| none | 2.0 | 34.3 | 7.0 | 4.4 / 25 |
| copy in pieces | 1.5 | 1.8 | 1.9 | 3.1 / 41 |
| and a yield after each wakeup of a large send, or large call | 1.5 | 2.2 | 2.0 | 2.9 / 26 |
| and system calls of at most 256 KiB | 1.6 | 1.5 | 1.5 | 2.5 / 25 |
| and the lane, twice | 1.5, 1.7 | 1.6, 2.1 | 1.7, 1.6 | 2.7 / 32, 2.4 / 27 |

The copy explains most of it. The second row's 1.9 against 7.0 is not explained by the copy, so the second cause varies between runs, and the yields' own gain is small and weakly shown.

The lane matters only if the flood misses the cache. Beside such a flood, the p99 of the others' large gets exceeded that of their small gets by 4.3 ms without the lane and 2.1 ms with it
(one run each; that with the lane had pieces of 256 KiB, and a small get p99 of 6.3 ms against 2.4). On a busy machine it was 12 and 21 ms without, and 3 and 4 ms with it.

**Pieces of 256 KiB were too expensive**, because a yield wakes a thread. Server CPU in µs per operation, two runs each:

| | 4 MiB get, saturated | 4 MiB get, 500/s | 512 KiB get, 6,000/s | 4 MiB put, 69/s |
|---|--:|--:|--:|--:|
| no yield | 1,996, 1,894 | 2,032, 2,022 | 496, 473 | 34,348, 30,870 |
| 256 KiB | 2,335, 2,350 | 2,928, 2,819 | 543, 513 | 39,420, 33,986 |
| 1 MiB (kept) | 1,936, 2,006 | 2,380, 2,241 | 532, 503 | 35,652, 36,667 |

The saturated rate of 4 MiB gets fell from 2,634 and 2,718/s to 2,236 and 2,334/s with pieces of 1 MiB.

With pieces of 1 MiB, no lane and 40,000 keys, one quiet run gave a get p99 of 1.5 ms alone, 2.4 beside uncached gets and 3.0 beside puts, and a put p99 of 20, 22 and 30 ms.
The run with the lane and 256 KiB gave 6.3 ms beside either flood, against 1.8 alone. That is unexplained; one second without a flood had 7.3 ms in it too.

**Puts remain near the limit.** In a trace of the old code on a busy machine, one put ran a reader for 55 ms, and then three encrypting writers together for 40 ms or more, while three
storage nodes decrypted on the same 8 cores. The share limits how often that happens, not how many cores it takes. Pacing the bytes of one value was not built.

## Overload

With 16,000 connections the gateway refused nothing and gets waited for seconds: a prefetched get counted as a request in progress only while its handler ran.
It now counts from before its lookup, and is refused there.

`measure.py overload`, with `mixed` on 40,000 keys, which saturates at 92,600/s with 2,048 connections:

| offered | correct answers | refusals | refusal p50 / p99, from the send | gateway memory |
|---|---|---|---|---|
| 110,000/s | 71,300/s | the rest | 86 / 241 ms | 1.6 GiB |
| 185,000/s | 68,700/s | 33,000/s; the rest was not sent | 88 / 219 ms | 1.7 GiB |

An earlier run served 60,000/s with a get p99 of 14 ms, so the maximum within the limits is below that, and both rows are above it. They are only 74 to 77% of saturation:
a refusal costs about as much as a cached get. A refusal also waits its turn behind the 8,192 admitted requests. A lower limit would shorten that, but the requests that wait
for one group's election would then fill it, and get the other groups' keys refused.

### Why refusals are slow

During overload, 7,000 to 9,000 of the 16,000 connections had an unread request at the gateway, and under 100 an unread response at the generator. The servers' cores were 93% busy.
So a refusal waits in the kernel, before admission, and with every connection busy the mean latency is the connection count over the rate of answers. Refusals become quick only if
the gateway answers the whole offered rate. It cannot: with nearly every get refused by a prepared response, it gave 157,000 answers/s, where it serves 113,000.

One run each on a faster quiet machine, offered 1.35 times its saturation of 113,000/s. `experiments/gateway/refusal-switches.patch` applies to cc53516.

| limit of requests in progress for gets | refusal | useful, of saturation | refusal p50, ms |
|---|---|--:|--:|
| 8,192 | through the HTTP server | 61% | 83 |
| 8,192 | the same, before the next poll | 71% | 121 |
| 8,192 | prepared response from the reader | 81% | 89 |
| 2,048 | through the HTTP server | 34% | 112 |
| 2,048 | prepared | 36% | 102 |
| 1,024 | prepared | 9% | 51 |

The guess that a lower limit would shorten refusals was wrong: it moves the queue into the kernel. Throughput follows the number of refusals, so the gateway now avoids them.
After a poll of at least 2,048 requests, it waits while it is more than half full and its requests keep finishing (`gateway/backlog.go`). It refuses as before if they do not finish.
On a busy machine that raised the useful throughput in 7 of 7 alternating pairs, by 4 to 58%. Refusals fell from 9,000-42,000/s to 2,500-7,300/s, and those that remain are slower: 112 to 171 ms at the median, against 89 to 142.
The prepared response was not kept: it bypasses authentication, the fair share and the APIs' error formats.

## Faults

`measure.py storage-faults` at 21,000/s, with a 256 MiB cache (92 to 96% hits) and windows of 8 s. No request failed, and put p99 stayed at 28 to 29 ms.

| storage node | get p99 / p99.9 / max, ms |
|---|---|
| no fault, twice | 3.7 / 5.2 / 10.6 and 3.6 / 5.5 / 12.5 |
| stopped for 90 of every 100 ms | 3.5 / 5.3 / 8.1 |
| paused | 3.7 / 5.1 / 10.0 |
| killed | 4.3 / 7.5 / 11.9 |

## Waits and the response time

A value above 32 KiB waited up to 4.5 s for its share and 4.5 s for memory, and then got a new deadline of 9 s. A value that fits into the socket buffers has arrived by then,
so its answer could take 18 s. Both waits now count, and each may take half of the remaining time, which leaves a put at least 2.25 s. The price is that a put which has waited
outlasts a shorter fault. Counting only values that have arrived whole was not built: the gateway cannot see the client's buffer.

## A work-conserving scheduler

This replaces the fixed share of the sections above; `gateway/admission` keeps only its weights.

**Problem.** The fixed share applied beside 2 gets per second, on an idle store. Half of the memory per tenant let three slow tenants take all of it.
17,000 idle connections locked every tenant out, and the list workers were one queue.

- **Held resources** (requests, memory, list workers) are a `fairshare.Pool`. A lease cannot be revoked, so a tenant leaves as much free as it holds, up to 10%.
- **Consumed resources** pass start-time fair queueing, whose virtual time slows down while lookups are late. Its lowest rate is the old share, so a slow machine cannot throttle anyone further than before.
- **Connections** are evicted by `shutdown(SHUT_RD)`, which treats idle, stalled and busy ones alike and loses no response.

| option | outcome |
|---|---|
| Limit the requests in flight | Not built. An election or a slow client fills the window without using a core. |
| The event loop's lag as the signal | Not built. An unpaced loop has none, and it does not see the control nodes. |
| One rate for the whole gateway | Not built. Congestion that no tenant causes would throttle all of them. |
| Sleep until a reserved time | The old design. A sleeper does not follow a rising rate. |

12 puts of 25 MB took 0.8 s beside 2 gets per second, and 1.4 s alone (medians of 3, on 8 cores). Beside 2,000 concurrent lists of a million expired keys, another tenant's slowest list took 0.08 s.
A tenant that sends a few requests per second is in few windows, so it slows a flood little. That is the price of the first figure.

**Floods miss the limits.** One run of `measure.py floods --key-divisor 8 --quiet-rate 4000`, with all servers on 5 cores and a busy, shared disk:

| flood | its rate | others' get / put p99, ms |
|---|--:|--:|
| none | | 7.7 / 58 |
| `small` | 23,600/s | 19.7 / 67 |
| 25 MiB gets | 8/s | 17.7 / 78 |
| 25 MiB puts | 6/s | 74 / 235 |

The first two rates are near the lowest share, so that is probably too high where all roles share the cores. The uploads are probably those admitted before the first congested window,
because a transfer is charged only at its start. Neither guess was tested, and there is no run of the fixed share on these cores.

## Limiting a flood sooner

**Problem.** The rate started from a flow's *submitted* cost. 32 uploads of 25 MiB in one window read as 32 million units/s, which takes about 40 congested windows to reduce,
and uploads that began before the congestion were never charged. Now only started work counts, a large cost counts as spread over a second, the rate falls with the fraction
of slow lookups, and those uploads are charged on arrival. Listed keys weigh a third as much, so that the top tenant of `dominant` stays below the minimum rate. The changes were measured only together.

Others' get / put p99 in ms at 4,000/s of `mixed`, with servers on 6 cores of a busy machine and a shared disk, in alternating runs of 4 s:

| flood | before | after |
|---|---|---|
| none | 6.2 to 8.4 / 27 to 31 | 5.8 to 10.8 / 29 to 31 |
| 25 MiB puts | 22 / 270, 77 / 447, 11 / 208, at 1 to 10/s | 16 / 295, 12 / 50, 16 / 64, at 0.8 to 1/s |
| 25 MiB gets | 10.6 / 38 at 8/s | 8.8 / 31 at 15/s |
| lists of 1,000 keys | 119 / 122 at 216/s | 80 / 81 at 334/s; the cause is unknown |
| `small`, with 4 and 16% steal time; after, with the shorter burst below | 37 / 75 at 23,600/s | 52 / 108 at 23,300/s |

The limits of 10 / 50 are still missed. `dominant` at 3,500/s and `mixed` at 12,000/s had no delayed request in two runs; `dominant` at 7,000/s had 0 and 8 (none before).

| option | outcome |
|---|---|
| A minimum of 4,000 units per core-second | One run, dominated by noise (61 ms without a flood). No 25 MiB get finished, because congestion from outside holds a flow at the minimum. Not kept. |
| A burst of 16,000 units | Beside 25 MiB puts, 50 / 164 and 22 / 85 against 107 / 375 and 17 / 70. It delayed 626 requests of a saturating `dominant`. Not kept. |
| Charging uploads per chunk | Not built. Concurrent uploads would advance together, spill to disk, and then all be stored at once. |

**Overload is not shed.** On 2 server cores `small` saturates at 24,700/s. At twice that, 2,048 connections got 24,200 answers/s and no refusal. 16,000 connections got 16,700/s,
and refusals took 214 ms at the median and 293 at p99 (one run, with the shorter burst).

## The latency of a duplicate

A storage node skipped the write of a body that it had. Appending it again would hide that, but leaves garbage until a compaction. A delay would have to imitate the disk.
So a small duplicate writes as many zeros beyond the last record, while another goroutine compares the old copy. A large one replaces its file, and the old file is removed in the background.

A latency threshold then identified duplicate puts of 1 KiB, 256 KiB and 2 MiB in 49.3, 54.0 and 48.5% of the probes, but the following get of 2 MiB in 59.7%.
The set of recent reads, which selects the page cache, was keyed by hash; it is now keyed by file too. One further run on busy cores gave 47.0% for that get, and an unexplained 56.7% for its put.
Two channels remain: a small body's pages that another tenant's get has cached, and the cheaper fsync of the write that follows padding.

### Padding was not enough

Busy cores had hidden the rest. On an idle virtual machine with 8 cores, `duplicate_timing` failed with 63.9% for puts of 256 KiB and 65.7% for 2 MiB; its limit is 60%.
The comparison's read slowed the padding's write, and the removal of the old file slowed the put although it ran in another goroutine.

| put | design | median of new and duplicate, ms | accuracy | probes |
|---|---|---|--:|--:|
| 256 KiB | padding and comparison | 5.10, 5.45 | 62.2% | 500 |
| 256 KiB | **appended again** | 5.25, 5.30 | 50.6% | 1,000 |
| 2 MiB | old file removed at once | 12.31, 14.43 | 77.5% | 200 |
| 2 MiB | **removed later** (70 ms in this trial; now by the next compaction) | 11.72, 11.79 | 48.2% | 400 |

A put no longer asks whether its body exists, which also closes the channel of file growth. The cost is garbage: a duplicate occupies its size until a compaction,
within the usual bound of 1.25 times the live bytes. The objections to appending in the next section ended when reads stopped using the page cache.

### The page cache

`duplicate_timing` passes, but its gets of up to 1 MiB are answered from the gateway's cache. With the get sent through a second gateway, a threshold identified duplicates
with these accuracies (400 probes each on busy cores; chance is 45 to 55%):

| the other tenants had | 2 KiB | 20 KiB | 48 KiB | 256 KiB |
|---|--:|--:|--:|--:|
| only stored the bytes, before | 47% | 64% | 45% | 49% |
| only stored the bytes, after | 51% | 49% | 56% | 48% |
| also read them twice, before | 47% | 69% | 73% | 62% |
| also read them twice, after | 50% | 69% | 62% | 63% |

From 8 KiB on a put bypasses the page cache, but the comparison of a duplicate filled it up to 32 KiB. The comparison now uses the put's threshold.

**What remained**, until [nodes stopped using the page cache](page-cache.md). A get that reaches a storage node is 0.1 to 0.4 ms faster if another tenant's get has cached the pages. That applies from 8 KiB to 1 MiB at once, and to any size
once the prober has waited for its own pages to be evicted. The write chooses by the mean size of its group commit, so a prober that controls a whole commit can still make the
comparison differ from the write. The prober must know all of the bytes. No cheap mechanism is sound:

| option | why not |
|---|---|
| Append each duplicate again | It hides only earlier reads, leaves garbage, and lets the first holder see its pages turn cold when another tenant puts the bytes. |
| Evict the pages at a duplicate put | The same two leaks, and the kernel may keep a page. |
| Use the page cache only for a tenant's repeated reads | Every first get of a small value would wait for the disk. |
| A hash that includes the tenant | Sound, but it ends deduplication between tenants and changes the hashes of the API. |

## The units of a share

[docs/design/fair-share.md](../docs/design/fair-share.md) has this.

## Shedding load

**Problem.** With 16,000 connections the event loop took over 100 ms from one poll to the next, and every refusal and every tenant waited for that.

Sockets are half of the gateway's time, so a refusal costs over half as much as a small get. A gateway that is offered twice its saturation therefore cannot both answer every request and keep its throughput.

| option | outcome |
|---|---|
| Refuse whatever exceeds a short queue | Not built. By the costs above, about 60% of the throughput of `mixed` would remain, and almost none of `small`. |
| Lower the fair share's rate without a minimum | Not built. Congestion from outside would stop the gateway. |
| Start requests only while the loop's cycle is short, queue the rest by tenant, and bound the rate of refusals | Chosen (`admission/starts.go`). It needs no estimate of the capacity. |

Servers on 2 cores, `mixed` offered at twice the saturation that 2,048 connections reach, on 16,000 connections. Runs alternate:

| | correct answers per second | of saturation | refusals per second | refusal p50 / p99 from the send, ms |
|---|---|---|---|---|
| before | 23,800; 22,300 | 88%; 67% | 19,000; 32,000 | 173 / 381; 156 / 283 |
| after | 23,600; 22,800; 21,500 | 72%; 59%; 65% | about 1,700 | 9 / 29; 10 / 32; 10 / 36 |

The median meets the 20 ms and the p99 does not. The load beyond answers and refusals is held back by the clients' connections, and admitted requests of the largest tenants wait up to 3 s.
Throughput did not rise, although refusals became rare: short cycles mean small batches, and the control nodes' time per request doubles. A first version engaged after 256 starts per core and 2 ms.
Saturation with 2,048 connections was 32,000/s with it and 47,000/s without, in one pair, so it now engages after 2,048 starts and 4 ms.

## How much a flood gets

On this machine, gets without any flood have a p99 of 4 to 17 ms from run to run. The congestion signal then holds a flood near the minimum rate, with 1.3 to 2.3 of 6 cores in use, so the aim of 90% of the idle capacity is missed.
One run each, as the flood's rate and the others' get / put p99 in ms:

| factors of the rate, congested and not | `small` | 1 KiB puts | 256 KiB puts |
|---|---|---|---|
| 0.85 and 1.02 (kept) | 25,600/s; 10.9 / 48 | 7,100/s; 9.3 / 41 | 321/s; 6.3 / 45 |
| 0.95 and 1.06 | 87,800/s; 10.3 / 45 | 14,000/s; 12.7 / 40 | 276/s; 14.9 / 50 |

The second row is promising for small requests, but misses the others' limit in all three columns. It needs a quiet machine to decide.

## Stalls are not congestion

Floods stayed at their minimum rate because the store stalled without them: see [heap-prefaulting.md](heap-prefaulting.md). With that fixed, on 6 server cores of a busy machine, the others at 4,000/s and runs alternating:

| change | with | without | kept |
|---|---|---|---|
| Cycles of 1 ms in place of 4 during a backlog: refusal p50 / p99 in ms at twice saturation, and useful throughput (one pair) | 6.9 / 15.8; 67% | 12.0 / 32.8; 71% | yes |
| Under congestion a list call weighs 4 times as much: others' get p99 in ms, and pages per second | 9.0, 7.9; 1,060, 1,202 | 9.1, 9.5; 1,536, 1,271 | yes |
| The same with a weight of 7 (one pair) | 8.2; 910 | 10.5; 1,498 | no |
| A gentler decrease, and growth that accelerates (`experiments/gateway/accelerating-rate-growth.patch`): rates of floods of 1 KiB puts; of `small` | 6,289, 4,816, 7,877; 31,874, 29,209, 26,680 | 5,163, 7,657, 4,482; 29,238, 29,312, 30,995 | no |
| An integral controller that aims at 1% of slow lookups (`integral-rate-control.patch`), before the stalls were fixed, on 5 cores | 3,336, 3,820; 24,162, 24,147 | 3,518, 3,921; 23,764, 23,670 | no |

Both patches apply to 6027dd0. The runs with a list weight also had the accelerating growth. **Wrong guess:** that the controller's shape held floods back. A log of its windows showed real queueing at those rates.

**The share throttled `dominant`.** One slow window limited the top tenant below its offered rate, and its backlog kept the gateway congested: p99 went from about 15 ms to 200 ms.
Limiting now starts only if the mean of the last second is congested too.
Its gain is weakly shown: at 16,000/s, which no variant sustained within the limits, the tenant was throttled in 2 of 3 runs either way. But in nine logged runs the mean passed 2% only where get p99 exceeded 10 ms,
and the one run that met the limits had two slow windows, which the old rule took for congestion.

### Where the floods stand

Three runs with all of these changes, or one. The rate alone is from one run, at saturation and without any latency limit.

| flood | others' get p99, ms | others' put p99, ms | its rate | alone |
|---|---|---|---|--:|
| none | 3.7, 3.8, 3.6 | 34, 33, 33 | | |
| lists of 1,000 keys, limited by their generator | 7.8, 9.9, 7.7 | 66, 42, 38 | 1,436, 1,243, 1,539 | 1,508 |
| 1 KiB puts | 7.8, 7.4, 10.0 | 42, 47, 64 | 7,029, 7,823, 10,147 | 28,849 |
| `small` | 11.6, 19.5, 10.4 | 44, 48, 42 | 30,215, 36,912, 31,391 | 93,148 |
| 256 KiB puts | 7.2 | 50 | 321 | 1,620 |
| 25 MiB gets | 5.6 | 38 | 58 | 302 |
| 25 MiB puts | 15.7, 6.9, 7.2 | 51, 43, 58 | 1, 1, 2 | 14 |

Refusal p99 at twice saturation was 16.9, 26.9 and 16.9 ms, with 38,000 to 43,000 answers per second. Cycles of 4 ms gave 37.4 and 40.4 ms, with 55,000 and 43,000.

**The aim of 90% is missed, and a limit on rates cannot reach it.** Once admitted, all requests share the loop's queue, the nodes' connections and the kernel's run queues. So the others' p99 is that of the whole load,
and it reaches 10 ms with about half of the cores busy. That is the bound for this design. Going beyond it needs priorities in each of those queues, and so separate batches for the busy tenant; that was not built.
