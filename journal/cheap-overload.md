# Overload: cheaper waiting, TLS clients, and limits on streams

**Problem.** After [load-control.md](load-control.md), blind retries kept 53 to 76% of the goodput and often did not recover, HTTPS fell to 0, and a stream pushed back only at 10,000 open requests.
A repair at 70% load could tip a gateway into a backlog that never ended.

All figures are from `scripts/measure/run-survey.sh overload`, with 3 cores for the servers, 3 for the generator, and data on tmpfs. Goodput is a share of saturation at 2 / 4 times that rate.
Each is one run of 5 to 8 s, on a machine whose other cores were overloaded. Saturation itself varied by a fifth.

## Blind retries over HTTP

We compared a profile at saturation with one in the overload. A successful uncached get cost the gateway 58 and 94 µs. Of the difference, 8 µs accepted and closed connections, about 10 were the backlog's
timers and cold stacks, and 6 were cold sockets. With 15,000 clients and a timeout of 1 s, that decides whether anyone times out at all.

| step | uncached gets, 3 attempts of 1 s | recovery, s | steal |
|---|--:|--:|--:|
| before | 53 / 53%; 64 / 62% | over 7; 0 to 3 | 0 to 2% |
| Gets wait without a task, waiters of one millisecond share a timer, and a deferred connection is a bare descriptor (not timed apart) | 79 / 79% | 0 | 0% |
| Read lanes aim at 30 ms of queueing, not 100 | 90 / 82%; 77 / 80% | 0 | 0 to 3% |

The shorter window keeps a third as many values in memory, and leaves more of a client's timeout to the backlog. Without retries, uncached gets now keep 94 / 97% (80% before), and cached ones 87 / 86% (79%).
Puts with retries keep 65 / 75%, so one of those **misses** the target of 70%. They still wait in a task.

Three stalls of the gateway, of 300 ms each at 52,000 mixed requests/s (70% of saturation, 4 server cores), were followed by 58,000/s in the second second, and by the offered rate from the third on.
Each time the generator dropped about 6,000 arrivals unsent, and after one stall 3,448 responses took over 1 s. The old gateway was not run beside it.

## HTTPS

**The generator was the saturated side,** at 99% of its cores, while the servers had 60%. Each dial that connects computes its key shares, and the clients dialed 17,000 to 35,000 times per second.
Only a connection that does not complete spares them that. Deferring gains no fairness over HTTPS, because the token is hidden, so the kernel's queue is shortened while clients abandon connections.

The first run of that kept only 4%, with both sides idle. The generator had a fault: after a dial timed out, it took an idle connection with the expired deadline, and closed it. Over HTTP no dial times out, so it had not shown.

| gateway | generator | goodput | recovery, s |
|---|---|--:|--:|
| before | before | 0 / 0% | over 7 |
| before | fixed | 0 / 0% | over 7 |
| short queue | before | 4 / 2% | over 7 |
| short queue | fixed | 60 / 58% in 6 s; 73 / 73% in 8 s | 0 |

The first second keeps under 15%, because the clients lose their connections before any is abandoned. They regain 300 per second. A trigger by the number of deferred connections would be earlier, but would give
a legitimate burst, as after a failover, the SYN's backoff of 1, 3 and 7 s.

## Streams

**Credits cannot push back,** because they only grow: the first 10,000 are spent before withholding has any effect, which is 50 s of large puts. So the limit is a separate, advisory frame that expires, and credits remain the bound on memory.

- *It follows the backlog's time, and only if three quarters of the successes have one.* A limit that followed one slow group would slow the others.
- *It starts only if the backlog does not shrink for 300 ms.* Otherwise a stall at 70% load would refuse requests that are served in time.
- *The Go client waits for its turn.* A restore keeps 4,096 puts in flight, and its refusals would each have waited a second and for the retry budget.

| workload | goodput | p99 of a refusal, ms | a light tenant's lost requests, half of them on the same stream |
|---|--:|--:|--:|
| cached gets, 1 server core (saturation varied by 45%) | 110 / 106% | 29 / 48 | 0 of 1,001 |
| uncached gets | 86 / 87%; 99 / 98%; 93 / 97% | 3 to 51 | 0 of 951 in the last run |
| puts | 94 / 99%; 95 / 107%; 97 / 92% | 2 to 19 | 25 of 1,026 before the fix below, 0 of 1,009 after it |
| 1 MiB gets | 95 / 100%; 99 / 100% | 2 to 3 | 1 of 1,008, likewise |
| 1 MiB puts | 100 / 45% | 2 | not measured on the same stream |

A refusal is immediate, and its time is the generator's own lag. Every recovery took under 1 s. Large puts at 4 times **miss** the target: the client's allowance for light tenants keeps about 180 open, which is a second of work.

What failed on the way:

- **Large gets fell to 0, and stayed there at 70% load.** Hundreds shared the writer, so each took over 100 ms for a piece and counted as a slow client. That widened the lane's window, and made each fetch its value again in chunks.
  Large puts did the same through the narrow window of 16 KiB, with latencies of 13 s. Now 32 MiB of large values take turns on a stream.
- **A light tenant lost 2%** while the flood drained to a new limit. A tenant with under half of the mean now always has room.
- **A stalled group took all credits** at 3,000 requests/s, and the other group lost up to 40% (`stalled_group_fills_stream`). A crowded stream's requests now wait only 100 ms for such a lane.

## A stalled group on a busy stream

In [the runs at full density](large-runs.md), clients refused requests for lack of credit while one group was slow. The rule for a crowded stream had three gaps:

- One tenant may have half of the credit, so it was refused for all groups before three quarters were in use.
- A stalled lane also holds up to 6,144 requests in flight for 9 s, beside 7,500 waiters.
- With a full backlog, a tenant lost its waiters in a healthy lane too, because the mean queue of thousands of tenants is short. In the model, 472 of a burst of 1,500 were refused. This also applied to HTTP.

`stalled_group_fills_stream` now sends 16,000 gets/s, half of them to a stalled group, for 2 and for 2,000 tenants, and allows no refusal by the client. Each figure is one run.

| design | the stall | cached gets at 2 / 4 times saturation, with a saturated generator |
|---|---|--:|
| before (at 20,000/s, on busy cores) | 109,790 of 240,577 found no credit, with 2 tenants | 35 / 3% |
| a credit of 65,536, so that only the gateway's memory limits | none, and a light tenant lost 0 of 1,073; but on starved cores, goodput fell to 0 with 40,000 open | 0 / 0% |
| **10,000, and two more for each request older than 100 ms** | none, and 0 of 1,073 | not run |

The high credit was my first choice. It lets a client that is overloaded itself queue seconds of responses. Those requests have ended in the gateway, so they add no credit in the chosen design.
Crowding now follows the memory of all streams, which is what several streams with one stalled group exhaust.

## Large puts on a stream

A trace of the limiter at 4 times saturation showed three faults. The changes were not measured apart.

| fault | change |
|---|---|
| It used the waits of finished requests, which lag a growing queue. The first limit was near the 400 to 500 open requests, and took 3 s to reach the turns. | It counts the waiters for a turn. The first limit was 50. An interval without a success no longer resets the evidence. |
| A limit that was too low left no backlog and ended, and the queue grew again. | One overloaded interval restores it within a second. |
| The allowance for light tenants kept 150 puts open, with a median latency of 0.7 to 1 s. | It shrinks with the upload's size: about 85 are open, with 0.3 to 0.55 s. |

| | goodput at 2 / 4 times | recovery, s | steal |
|---|--:|--:|--:|
| before, phases of 5 s | 87 / 3% | 5 / 4 | 2 to 3% |
| after, phases of 8 s; two runs | 133 / 41%; 71 / 94% | 0 | 0% |

The phases differ in length, so the rows' goodputs do not compare. **The target is still missed.** In three of the four phases, 270 to 580 puts were open before the limit held, and most responses of the next 2 to 4 s were late.
After that, goodput was about the saturation. Refusing old waiters for a turn was not tried. A light tenant on the same stream lost 0.2 to 10% (7 and 21% before).
1 MiB gets kept 96 / 87%. After the second phase they did not recover within 7 s: they fell to 250/s on cores that were a third idle, which suggests the shared disk, but that was not shown.

**Passing over tenants with only late waiters lost** (`experiments/load-control/stale-tenants-last.patch`, which applies to the commit that added it). It was meant to end the slow recovery of 1 MiB puts over HTTP.
In the model, over 90% in place of 34% of the new requests were in time. On real processes, recovery took over 7 s in all four phases, against 4 to over 7 without it.
In the first run, the survey's 29 GB of values filled the disk, so its second phase shows nothing. Goodput in the second run was 26 and 68%, with a saturated generator; without the patch it was 68 to 80%.

## What remains

- After an overload of 1 MiB puts over HTTP, recovery still takes 3 to 6 s. Tenants with only late waiters keep their turns.
- A limit counts requests, not work, and applies to a whole stream.
- The shipped proxies were not measured again.
