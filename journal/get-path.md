# One get path for connections, batches and streams

**Problem.** A streamed request of `small` cost the gateway 24 µs at 60,000/s. A prototype with a second parser, no fair share and no flow control had served 100,000 gets/s with 0.6 cores.
A reader of the code also had to follow a get through ten functions, and found four deadlines and a `CheckDeadline` that could authenticate and sleep.

## Method

One cluster had two gateways of different builds, which took turns at 4 s of `certkv bench`: `small` with 200,000 keys, every answer checked, no profile-guided optimization. The servers had 4 or 8 cores.
The machine's other cores were overloaded throughout, so **the tail latencies say nothing**, and a build's cost varied by a fifth between hours. Figures are µs of the gateway's CPU per operation.

## The profile had no peak

The largest function was `memmove`, with 5%. Nearly every other one had 0.3 to 1%, which is one or two cache misses. A streamed get touched six pooled objects and four closures, had its header
copied into fasthttp's, read a clock about twelve times, and switched coroutines four times.

| part of the first profile | % |
|---|--:|
| fasthttp's header and response: filling, searching, encoding, resetting | about 14 |
| pools, closures and first touches of objects | about 12 |
| token; admission; cache | 7; 7; 4 |
| clocks | 4 |
| switching coroutines | about 4 |
| puts and lists | about 9 |
| read rounds, sockets and the scheduler | about 22 |

## Changes, each by itself

| change | streams | HTTP | steal |
|---|---|---|--:|
| A. A header of slices into the input and our own encoder, for all three interfaces; one recycled object; consecutive tasks share a coroutine; 5 readings of clocks | 23.6, 23.6 to 20.7, 20.1 (60,000/s) | 41.0, 39.5 to 37.5, 32.1 (30,000/s) | 0 to 8% |
| B. Another runner per 2 ms of backlog, not per 250 µs | 21.1, 19.8, 21.2 to 15.9, 15.8, 16.3 (50,000/s) | 37.7, 39.0, 37.0 to 29.9, 30.5, 29.3 (30,000/s) | 0 to 15% |
| the same with 1 ms, which was kept, against 2.5 ms | 15.5, 17.0 against 14.6, 14.6 (60,000/s) | 26.0, 25.7 against 25.3, 24.6, but p99 5.6 against 9.1 ms (60,000/s) | 0 to 3% |
| C. The fair queue's flows in a flat table; it had 5% of a congested profile | 16.2, 16.5 to 16.1, 16.1 (100,000/s): no clear gain | not run | 16 to 20% |

**Wrong guess:** that the layers and the coroutines were most of the cost. Removing them gained 13%, and a constant gained 23%. The evidence was a gateway pinned to one core with one thread, which took 19.0 and 18.5
against 24.5 and 24.6. A second runner started about twice per tick, each time with a wakeup, a cold cache and a sleep. [suspended-gets.md](suspended-gets.md) had found that for jobs under 6 µs, but the mean job of `small` is longer.

A stream saves the gateway a third against its earlier self, and HTTP about as much. **The targets of 3 times on streams and twice on HTTP are not reached by the gateway's changes**, and neither is the prototype's 6 µs on `small`.
With cached gets alone, one saturated core serves 119,000/s on streams (7.0 µs with 12% steal) and 63,000/s over HTTP (15.4 µs). The sockets' roofline is 2 to 4 µs and 10 to 12 µs.

A fresh cluster with 60,000 keys at 20,000/s, on shared cores, took 27.4, 27.9 and 28.3 µs on streams at 3fe23d25, and 18.1, 18.9 and 17.5 afterwards; over HTTP 37.2 and 26.6. The gateway's resident memory rose from 434-444 to 477-483 MiB,
and its live heap by pooled send buffers. Both include the other changes of that hour, such as one index group in place of three.

## One path, in blocking style

The alternative was a form without waits of every step, with a fallback. Instead the code still waits where it has to: for an unknown token, the share, memory, a retry or a fetch. A runner passes its whole chunk of jobs to one coroutine, and
only a job that waits keeps it. The two waits that gets make in large numbers, the backlog and the lookup, have explicit continuations.

- *Typed binary frames* were not built. Splitting a frame's lines now takes 2 to 3% of the profile, and the edge process passes header text through.
- *Our own parser for HTTP/1.1* was not built. fasthttp's takes about 3%, and decides the framing, where a mistake smuggles requests. Its fields are listed into the same header.
- A request has two deadlines. The token's became a flag, and methods named `Confirm` may wait, while those named `Check` do not.

## The client's mutex limited the score

`bench --multiplex` stopped at 66,000 to 69,000/s whatever was offered, with every process half idle. We first suspected the gateway's runner, and then a slow disk. A dump of the client had 425 goroutines waiting for the stream's mutex.
A call took it five times, and Go's mutex hands over through the scheduler once a waiter is a millisecond old. The reader was in that queue too. An ended call now belongs to its caller, so a small one takes the mutex once.
100,000/s then ran without a growing queue, and 140,000/s with one, at 17% steal.

## Scaling

`scripts/measure/run-survey.sh scaling`, one run of 3 s per cell, with 512 closed-loop cached gets per core. Busy time includes steal.

| cores | streams: gets/s | busy | steal | HTTP: gets/s | busy | steal |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 118,600 | 83% | 12% | 62,800 | 97% | 2% |
| 2 | 158,900 | 74% | 18% | 86,800 | 85% | 7% |
| 4 | 225,300 | 65% | 20% | 149,900 | 85% | 15% |

**Four cores give 1.9 and 2.4 times one, and 16 were not run.** No lock had over 3% of a profile with 8 threads. The gateway is not saturated on streams: it polls only when its queue is empty, and a runner joins only for a millisecond of work.

## Not built

| idea | estimate from the profile |
|---|---|
| A loop per core, with shared rounds | up to a quarter above one core. One stream could then use only one core. |
| Looking up the tokens and the cache entries of a chunk together, so that their misses overlap | up to 6% |
| A table indexed by the request's id, for the stream's map | 2% |
| Puts and lists without header text | Their parsing is that of gets. The rest is their allocations and the write path. |
| Large values written to a stream without a copy | They still cost 15 to 25% more than over HTTP ([streams.md](streams.md)); not measured again. |
