# Gets that wait without a task

**Problem.** On `small` at 60,000/s the gateway took 34 µs per operation, 20 of them outside the kernel; a batched get took 18.5. Every function between the loop
and the lookup had about 0.3 µs of its own, the price of one cache miss: each waiting get had a stack and a pair of fasthttp messages, and all of it had
left the CPU's cache when its lookup returned.

**Options.**

- *A queue and a task pool per thread* (not built). Pinning the whole gateway to one core is its bound, and gave 23.0 against 25.7 µs per batched get and 46.4 against 47.2 per single get.
- *A continuation for the lookup* (chosen). The handler takes what the response needs from the header and suspends the exchange. The lookup starts a new task, in which
  retries and fetches wait as before. Tasks that end without waiting share one coroutine per thread, and one set of messages.

## Measurements

Runs of 3 s on 5 server cores of a busy host (up to 15% steal time), with 4 cores for the load generator. Tail latencies there say little. Batched gets come from
`certkv bench --multiplex`: one tenant, 20,000 keys of 200 to 1,024 bytes, 100,000/s. `small` has 50,000 keys and `mixed` a reduced set too. Each group of rows alternated.

| batched gets | per CPU-second, all roles | gateway, µs |
|---|---|---|
| 460a28b | 49,300 / 50,700 / 49,700 | 16.8 / 16.8 / 17.7 |
| 8a19b79: continuations, one authentication per batch, and others' changes | 79,300 / 75,300 / 74,600 | 9.9 / 10.5 / 10.2 |
| with a new `default.pgo` | 78,200 / 86,800 / 78,500 | 9.7 / 9.3 / 10.5 |
| | | |
| the same on a later commit and a quieter host | 96,300 / 93,000 / 96,600 | 7.9 / 8.2 / 8.5 |
| short jobs stay on one thread up to 1 ms of backlog | 149,800 / 102,200 / 110,000 | 4.9 / 7.0 / 6.2 |

The continuations alone took the gateway from 17.6 to 10.0 µs, in one pair at 80,000/s. The shared authentication was 0.5 µs in the profile and was not timed by itself.
Full batches in a closed loop (`experiments/multiplexing`) now give 102,600 / 96,100 / 137,000 per CPU-second, at 234,000 to 331,000/s.

| single requests | per CPU-second | gateway, µs |
|---|---|---|
| `small`, 70,000/s, 460a28b | 21,700 / 20,400 / 17,700 (overloaded) | 26.9 / 30.4 / 33.2 |
| the same, 8a19b79 with the new profile | 25,500 / 24,900 / 24,700 | 24.2 / 25.1 / 24.6 |
| `small`, 75,000/s, 33f4980 | 21,700 / 21,300 / 25,500 | 24.5 / 25.7 / 22.2 |
| the same, all changes | 23,800 / 22,900 / 32,700 | 27.0 / 27.0 / 20.6 |
| `mixed`, 30,000/s, 33f4980 | 13,200 / 12,200 / 11,400 | 38.8 / 42.0 / 45.6 |
| the same, all changes | 13,400 / 14,000 / 10,700 | 41.8 / 40.2 / 49.3 |

A later series on `mixed` at 30,000/s gave 9,900 / 9,900 / 10,200 for 460a28b, 10,800 / 11,000 / 11,500 with the continuations, and 14,700 / 13,200 / 14,600 with all changes,
those of the write path and the node connections included. Two of the six `mixed` runs with all changes had a get p99 of 87 and 134 ms, without steal time; the other builds'
nine runs had at most 45 ms. The cause was not found.

**Wrong guess:** that threads matter little, because pinning had gained only 10%. Stacks missed the cache on any core, and hid the cost of sharing. Without them, a second
thread adds about 2 µs to each job, through counters, locks and objects that change cores. A longer backlog for all jobs gained about 5% on `small`, with a higher
median latency, so only jobs of up to 6 µs get it. Those of `small` average 10 to 17 µs.

## What is left

**The targets of 2x on `small` and `mixed` are missed:** they are at about 1.1x and 1.0x, and the gateway is only level with 33f4980. Twice its score on `small` allows 22 µs per operation.

| part of `small` at 70,000/s | µs |
|---|--:|
| the gateway's `sendto`, `recvfrom` and `epoll_wait`; loopback delivery and the client's wakeup are 6 of them | 13 |
| the gateway's other work | 12 |
| control nodes, of which lookups take about 2.5 without their messages | 12 |
| storage nodes | 3 |

So a gateway with no work outside the kernel would reach 1.6x. On `mixed` the kernel has 60% of the gateway's time. 320,000/s on 16 cores was not run; 5 cores completed
100,000/s once, but with a growing queue.

Not built, with estimates from the profile:

- *A loop per thread, with counters of its own:* up to 3 µs.
- *Touching the objects of a chunk of jobs before running them,* so that their cache misses overlap: about 1 µs.
- *One lookup per distinct key of a round:* a repeated key costs a control node under 0.3 µs, about as much as the table that would find it.
- *Garbage collection settings:* the collector is not among the gateway's top 45 functions.
