# One request path on an event loop

**Problem.** The gateway had two execution models. A dispatcher started gets and small puts through callbacks, and a blocking fasthttp handler then adopted the
half-finished work. A get was parsed, authenticated and admitted twice, Workers KV puts never took the cheap path, and each part had a timeout of its own: one get was
answered after 11.9 s, and one of 3 s was recorded as 4 ms. [http-dispatch.md](http-dispatch.md) has the reasons for that design.

| option | outcome |
|---|---|
| Callbacks only, with a stage number in each request | Not built. Every retry loop, the multipart reader and the bulk decoder would become state machines, and partial requests would still need `ServeConn`. |
| Goroutines, with `GOMAXPROCS` following the load | Not built. With few threads, large transfers and the collector doubled get p99 in the prototype. |
| A coroutine (`iter.Pull`) per request, resumed from the loop's queue | Chosen. The handlers stay sequential, a wait or wakeup does not involve the Go scheduler, and a task that must block moves to a goroutine until its next wait. |

The prefetches, early fetches, early puts, sessions and the round pacer are gone, as is the cache of encoded bulk values. fasthttp still parses and encodes,
but keep-alive, `100-continue` and the draining of unread bodies are now ours (`httpserver`), because its server cannot give up a connection between requests.

The deadline is now one expression: 9 s after the arrival of the last byte that was read. The bookkeeping of which waits to give back after an upload went with it.

## Pacing

`pace.Controller` paces from 3,000 requests/s on: the loop polls every millisecond, and lookups leave every 2 ms. The old pacer followed the batch size, which stays
near 1 at 5,000/s. A few callers that each wait for a reply are slowed by any interval, so pacing ends if it halves the rate. [loop-turns.md](loop-turns.md) has the later design.

## Measurements

Single runs of 3 s on a 16-core virtual machine, with 8 server cores, 20,000 (`mixed`) or 150,000 (`small`) keys and the generator of 33f4980. The new builds had no
profile-guided optimization. The host's steal time varied, and one configuration gave both 219 and 399 µs, so only large differences count.

| build | workload | µs per operation: gateway + control + storage | get p50, p99, ms |
|---|---|---|---|
| 33f4980 | `mixed`, 5,000/s | 256 + 136 + 53 | 0.5, 3.9 |
| the loop | | 113 + 105 + 60 | 2.5, 6.6 |
| 33f4980 | `mixed`, 40,000/s | 47 + 21 + 17 | 1.8, 7.2 |
| the loop | | 50 + 22 + 18 | 3.6, 12.9 |
| 33f4980 | `small`, 70,000/s | 26 + 17 + 5 | 1.9, 7.0 |
| the loop | | 27 + 17 + 5 | 3.1, 10.2 |
| 24 lookups leave at once; another thread per 1,200 µs of backlog | | 28 + 18 + 5 | 3.8, 10.6 |
| the same, 600 µs | | 39 + 23 + 8 | 6.0, 16.0 |
| the same, 250 µs (kept) | | 30 + 17 + 5 | 2.3, 7.9 |

On `mixed` at 5,000/s, lookups every 4 ms took 343 and 205 µs in all, against 399 and 219. With stores every 16 ms too, 190 and 250; with commits every 8 ms, 175 and 238.
That is within the noise and costs 1 to 9 ms, so none was kept.

**Wrong guess.** Parsing a get once in place of twice was expected to save CPU at high rates too. It saves none. The kernel takes 11 µs of a small get (send 8.7,
receive 1.9, epoll 0.7), which is the roofline for one request per connection. The rest of the profile is flat, and looks like cache misses: each waiting request now
has its own stack and fasthttp messages, where the dispatcher answered a whole batch with one warm set. [suspended-gets.md](suspended-gets.md) has the remedy.

**Node connections on the loop lost.** `experiments/gateway/node-connections-on-the-loop.patch` runs every reader and writer of `rpc` as a task, in all three roles.
On `mixed` at 5,000/s it took 477 and 498 µs against 346 and 424, with a get p50 of 25 ms, and it collapsed at 15,000/s (a host with up to 20% steal time).
A control or storage node has 2 threads. One that blocks in `epoll_wait` has its processor taken by the runtime's monitor, which then polls: a quarter to a third of
their CPU time. The cause of the latency was not found. A next attempt should wait in the runtime's poller unless the loop is paced. The gateway's node connections
and their wakeups are about a third of its time at that rate, and a tenth at 60,000/s.

**The second attempt saves CPU at low rates, and seemed to raise the tail.** In it the loop waits in the runtime's poller, on a timerfd while paced. Readers are tasks that skip the read that ends in EAGAIN,
and a turn's frames leave in one non-blocking write. Transfers above 128 KiB take a goroutine. Alternating runs of 4 s against 7360f47, on 6 server cores
of a busy host, with 20,000 (`mixed`) or 50,000 (`small`) keys, 2,000 tenants and no profile-guided optimization:

| workload | before, µs: gateway + control + storage | with the patch | get p99 before, ms | with the patch |
|---|---|---|---|---|
| `mixed`, 5,000/s | 157+166+93, 145+144+70, 122+115+60 | 129+201+109, 114+153+78, 91+114+57 | 15.3, 8.7, 8.4 | 32.5, 13.1, 8.4 |
| `mixed`, 15,000/s | 74+50+34 | 73+49+36 | 8.8 | 12.2 |
| `mixed`, 30,000/s | 63+31+26 | 51+26+22 | 15.0 | 12.9 |
| `small`, 5,000/s | 124+142+64, 106+115+48 | 79+157+62, 70+119+47 | 10.2, 6.0 | 10.7, 7.3 |
| `small`, 50,000/s | 47+26+10, 41+23+9 | 43+24+9, 44+23+9 | 66, 21 | 91, 53 |

At 5,000/s the gateway saves 18 to 36%, and the other roles nothing. Get p99 was higher in 7 of 9 pairs, so the patch was at first not kept. The cause was not established.
Two candidates: a reply now waits for the next poll, which follows a whole turn, and the runtime polls late while every processor has a runnable goroutine.

**Wrong guess:** that wakeups are over half of the time. Before the patch, on `mixed` at 5,000/s, the scheduler and the monitor thread took about 25% of the gateway's
samples, 26% of the control nodes' and 24% of the storage nodes'. Removing both would give 1.3x, far from the target of 3x. `sendto` takes 26% of the gateway,
the log's write and sync 17% of a control node, and storing bodies 38% of a storage node. So the target needs fewer messages and syncs too.
Not tried: polling between chunks of jobs.

**The second attempt was kept after a measurement on idle machines.** On separate machines at 6,000 requests/s per gateway, switching and waking threads took 35% of a gateway's
samples. So it was repeated with one 8-core virtual machine per workload: 6 server cores, three alternating runs of 5 s, medians, against a3d2799 or 460a28b.

| workload | before, µs: gateway + control + storage | all connections on the loop | get p99 before, ms | after |
|---|---|---|---|---|
| `mixed`, 1,000/s | 649 + 581 + 168 | 334 + 578 + 152 | 10.8 | 9.0 |
| `large`, 2,000/s | 531 + 371 + 193 | 349 + 350 + 190 | 9.8 | 8.2 |
| `mixed`, 5,000/s (the least disturbed run of each) | 121 + 112 + 54 | 73 + 79 + 42 | 9.7 | 9.9 |
| `spread` on 60 storage and 12 control nodes, 6,000/s | 179 + 276 + 116 | 123 + 291 + 130 | 16.3 | 23.0 |
| `writes`, 10,000/s | 83 + 94 + 64 | 73 + 99 + 54 | 12.9 | 11.6 |
| `mixed`, 15,000/s | 80 + 53 + 35 | 71 + 51 + 34 | 13.1 | 15.1 |
| `small`, 50,000/s | 44 + 26 + 10 | 43 + 25 + 9 | 50 | 57 |

The gateway saves a third to a half where the deployment runs. A control or storage node gains nothing: it still wakes once per message, and now calls two pollers.

| also tried | result |
|---|---|
| One thread for every process, as a bound on what `GOMAXPROCS` following the load could gain | 1.17x on `mixed` at 5,000/s, with a get p99 of 26 to 34 ms in place of 10 to 15. |
| The paced loop sleeps without telling the scheduler, so that the monitor thread stays idle | Alone, gateway 121 to 106 µs. With the connections on the loop (`experiments/gateway/sleep-outside-the-scheduler.patch`), 86 to 75 at the median, and nothing on `spread`. Not kept: the sleeping loop holds one of a gateway's processors. |
