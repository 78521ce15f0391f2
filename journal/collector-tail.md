# Garbage collection and the p99 of gets

**Problem.** [control-rounds.md](control-rounds.md) found nearly all slow lookups inside a collection of the gateway, which marked for 17 to 50 ms.
The plan was to cut what the collector scans and what triggers it. **The measurements did not support that plan.**

All runs use `small` with 400,000 keys and one index group, on 8 reserved server cores and 4 for the generator, while the rest of the machine was overloaded. Each is a single run unless it says otherwise.

| rate | gateway collects every | marks for | lookups in batches over 3 ms | of those, within 20 ms of a collection | get p99 |
|---|---|---|---|---|---|
| 30,000/s, streams | 13 s | 2.3 to 3.0 ms | 493 | 0 | 3.4 ms |
| 30,000/s, HTTP, cold cache | 8 s | 3.8 to 4.9 ms | not logged | | 4.9 ms |
| 110,000/s, streams | 3.4 s | 2.9 to 13 ms | 357,000 | 1.3% | the generator lagged |
| 160,000/s, streams | 1.8 s | 4.1 to 7.3 ms | not logged | | the generator lagged |

So marking takes at most 0.35% of the time, and mostly ends within the 10 ms limit. The mark assists that were read in a trace took 10 to 150 µs.
In a 20 s trace at 30,000/s over HTTP, one goroutine of the gateway waited more than 1 ms for a processor. The earlier figures probably came from shared cores.

**What it scans.** The body cache, its key table, the tenants and the meter have almost no pointers. An idle gateway scanned 3.5 MB of heap and 0.4 MB of stacks; a loaded one 7.6 to 10 MB and up to 2 MB.
The surprise was 4.55 MB of globals **in every role**: the Workers KV table of answered calls had two `time.Time` in each of 65,536 slots. With integer instants the globals are 0.36 MB.
That was a third of a gateway's scanned bytes and two thirds of a storage node's, though they are cheap bytes, and no change of latency was shown. The runtime also adds globals to the heap goal.

**What triggers it.** At 30,000/s over streams the gateway allocates about 560 bytes per operation, mostly for the 6.5% that are writes:

| site | share |
|---|---|
| `newPendingWrite` | 18% |
| new chunks of the body cache | 10% |
| `storeRound` | 10% |
| the copy in `OfferValue` | 8% |
| `ReadValue` | 7% |
| `readFrame`, `buffer.Get`, `sendStoreRequest` | 5 to 6% each |

Pooling the two largest structures of a write would make collections a quarter rarer. It was not built: store calls outlive their put, and the gain is a quarter of 0.35%.
When the client reads too slowly, the growth of `stream.SendQueue` is the largest site (23%).

**The index leader.** It marks for 9 to 20 ms every 8 to 30 s, on 2 processors. In a 6 s trace at 90,000/s, the delays over 1 ms for a processor summed to 56 ms, and lookups waited about 25 ms in all for the largest mutexes.
Its consensus tasks ran for over 1 ms at a time 353 times, for 2.1 ms on average. More processors did not help, in three alternating runs at 90,000/s:

| `GOMAXPROCS` of control nodes | get p99, ms | control CPU, µs per operation |
|---|---|---|
| 2 (kept) | 10.9, 12.2, 10.2 | 15.9, 20.8, 18.8 |
| 4 | 16.8, 10.7, 14.5 | 22.6, 20.8, 22.4 |

**Leads.** The cause of the p99 at high rates is still unknown. At 90,000/s the median is already 3 to 4.7 ms, so the whole distribution moves, which suggests the pacing of rounds and the kernel's run queues more than stalls.
At 30,000/s, two thirds of the slow lookups started 5 to 15 ms after a multiple of 100 ms, the grid of the Raft ticks, but those were only 18 batches.
