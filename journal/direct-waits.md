# The gateway waits outside of the Go scheduler

## Problem

`small` and `mixed` missed their targets ([full-size-scores](full-size-scores.md)). The suspects were the gateway's allocations, the stream's mutex, copies and the `Keep-Alive` header.
A profile of `small` over streams had none of them above 5%: allocation 4.6%, all copies 2.8%, spinning for mutexes 0.5%. Scheduling, futexes and the runtime's monitor thread had about 11%, and about 20% on `mixed`. `perf record -p` overstates context switches.

A paced loop sleeps several times a millisecond. Each time that the runtime's poller woke it, the runtime also woke a second thread, which searched for work and slept again, and the monitor thread resumed its polls.

## Method

`experiments/direct-waits/` has the script, and `variants.patch` (against 7124e245) has the options below, most with a switch. Two gateways of one cluster took the same load at once, on 5 reserved cores with the generator on 3, while the rest of the machine was overloaded.
`small` had 150,000 keys and `mixed` 12,000, there was no profile-guided optimization, and every answer was checked. A figure is the ratio of the gateways' CPU time per request, new over old, in one slice of 3 s. A semicolon separates runs.
Each gateway took 30,000/s of `small` over streams, 20,000/s over HTTP, or 7,000/s of `mixed`.
Steal time was at most 0.1%. Resident memory was within 4% in each pair of this table. **Neither the score nor the tail was measured,** since 8 cores cannot hold the score's servers and generator.

## Decision

While the loop is paced, it waits in a raw `ppoll` of at most 4 ms, and keeps its processor (`eventloop/wait.go`). [event-loop](event-loop.md) had measured a like gain, and rejected it because of that processor. Two rules now answer that:

- The loop waits in the scheduler if a goroutine is runnable or all processors are running. Go 1.26 has metrics for both. So a detached task starts at once, and a saturated gateway loses no processor.
- The runtime's poller watches a relay, which is muted during direct waits. Otherwise each event would still wake a thread. Closing a duplicate descriptor does the same, but costs too much for a choice per wait.

| | `small`, streams | `small`, HTTP | `mixed`, streams | `mixed`, HTTP |
|---|---|---|---|---|
| direct waits alone, without the first rule | 0.85, 0.83, 0.85 | | 0.89, 0.87, 0.92 | |
| that rule and the relay, against those | 1.00, 1.01, 1.01 | | | |
| the kept form, against main 40 minutes earlier | 1.06†, 0.93†, 0.98†; 0.90, 0.90, 0.89; 0.86, 0.87, 0.86 | 0.97, 0.94, 0.93 | | 0.94, 0.98, 0.97 |
| **A stream's download stays on the loop** (kept), alone | | | 0.96, 0.96, 1.00 | 0.99, 1.00, 0.98 |
| the same, with direct waits on both sides | | | 0.95, 0.95, 0.97 | 0.99, 1.01, 0.98 |

† After a stall of 0.5 s in the writes of both gateways, the generator fell 15 s behind, with 433,000 errors, while neither gateway logged a further slow request. An earlier run without direct waits fell behind likewise.

A download used to take a goroutine at once. On a stream, the writer copies the bytes, so that goroutine only passed messages. The gateway has about half of the cluster's CPU time, so **the score should gain about 6% on `small` over streams, and 2 to 3% over HTTP** (extrapolated).
Cached 4 MiB gets at 100/s, in alternating slots of 2 s, took 4.4, 4.6 and 3.7 ms of gateway time over streams before that change, and 3.5, 3.4 and 3.5 in a later build with it; HTTP stayed at 3.0.
The gain of direct waits should shrink as the loop gets busier and sleeps less. Control and storage nodes now also wait through the relay, whose cost for them was not timed.

## What lost

| option | result |
|---|---|
| Direct waits on all nodes, from 640 turns a second, switched every second in one cluster | Medians of 6 to 8 slices, in µs without and with. Control nodes: 20.2 and 20.8 on `small`, 25.8 and 23.6 over HTTP, 53.8 and 53.7 on `mixed`. Storage nodes: 9.2 and 9.8, 5.9 and 5.8, 31.3 and 31.7. The slices varied by a quarter. They have 2 processors, and an fsync on one would leave timers without any. |
| Timer slack on the gateway | 0.93, 0.95, 0.93 alone, but 1.00, 0.97, 0.99 with direct waits, which save the same wakeups. |
| A round reads the cache for all its keys together, so that the CPU's cache misses overlap | Their share of the profile fell from 4.3% to 3.0%. `small`: 1.01, 1.04, 0.98, with `perf` running. |
| That, and touching the cached values when the leader's response arrives | 0.99, 0.97, 0.97; 0.98, 0.96, 0.99, between builds of different commits. Too weak for 100 lines and a dependency of `indexclient` on the cache. |
| No `Keep-Alive` header | `small` over HTTP: 1.00, 1.00, 0.99. It stays. |

**Wrong guess:** that cache misses were the cheapest gain. The first profile was of an overloaded gateway, built with cgo, whose backlog had left the CPU's cache: reading the body cache had 7.5% there.

## What is left

- Over HTTP, system calls are 47% of the gateway's time, and the response's `sendto` alone 30%, which on loopback includes the delivery and the client's wakeup.
- Over streams, sending to nodes and reading from them take 19%. Only longer rounds would reduce that, and they would add to the tail that ends the score.
- The gateway allocates about 1 KB per request at 60,000/s: buffers and frames of responses 40%, and puts 30%. Pooling them was not built; it could save at most the 4.6% above.
