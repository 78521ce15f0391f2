# Load control

## The problem

An open-loop stress test of 33871786 (`test/reproductions/load`) lost no write in 25 histories with 44 million operations, but the gateway stopped serving.
**Goodput** counts successes within 1 s. The generator has at most 15,000 requests in flight, and all servers share 1 to 3 cores.

| event | result at 33871786 | cause |
|---|---|---|
| twice saturation for 5 s, or a pause of 2 s, then 60% load | goodput 0, with or without retries, until the load fell to a quarter or an eighth | The start queue was first in, first out, had no time limit and ignored a FIN. Each timeout brought a connection. |
| 2 and 4 times saturation, 15 s timeout | uncached gets took 1.2 to 2 s, and puts 3.4 to 4.1 s; 1 of 9 backlogs cleared within 6 s | the same, and nothing limited the queues of other nodes |
| one group stalls | 28 to 55% of the other group's requests failed | one pool of 8,192 requests for all groups |
| the link to one leader drops packets | its group stalled for 6.5 to 7 s | a relay was sought only after a connection and a dial had failed |
| one leader is stopped for 80 of every 100 ms | gets of every group took 40 ms instead of 2.3 | a minimal quorum without regard to latency, and no hedge |
| another group's leader is 30 ms away | cached 5 MiB gets took 0.7 to 1.25 s instead of 6 ms | one latency baseline for all leaders |

## The first prototype

`experiments/load-control/unread-backlog-33871786.patch` tried the usual rules. Each figure is one run, with uncached 16 KiB gets and clients that retry after 1 s.

| rule | goodput in the spike | recovery |
|---|--:|---|
| a wait bound of 500 ms; refusals without a cap | 0 each | never |
| newest first | 6% | never |
| drop after a FIN | 0 | 4 s, never |
| all four, with 100 ms | 0 | 1 s |
| an unread backlog, a window and limited accepts | 51%, 47% | 4 s, 12 s |
| that without the window; without the limited accepts | 32%; 43% | 13 s; never |

In a collapse, accepting took 46% of the gateway's CPU, and closing 18%. Without retries it kept 78 to 103%. Puts recovered in 1 of 3 phases, and a light tenant lost 1 to 6% beside them.
A spare voter in every term check cost 8% of control CPU.

**Why it kept only half.** A server cannot tell a retry from a first attempt, so each succeeds with the same probability p. A retry after a timeout of 1 s is always late.
At twice saturation with 3 attempts, 1 − (1 − p)³ = 0.5 gives p = 0.21, so even a server that wastes nothing has a goodput of 41%. The cap of 15,000 raises that to about 53% at 10,000/s (calculated).
Goodput therefore rises only if fewer attempts time out, or if refusals come early enough for the retries to be in time.

**Why puts did not recover.** Their capacity falls by a quarter during the first minute of a cluster (15,800 to 11,500/s, 19,200 to 14,800/s); compaction is the likely cause, which I did not isolate.
So 70% of the first saturation was 90 to 97% of the real one. The survey now runs puts for 15 s first, and measures saturation before and after.

## Options

`scripts/measure/run-survey.sh overload`, with 3 cores for all servers. Goodput is a share of saturation at 2 / 4 times that rate, each from one run. The machine's speed varied by half between runs.

| design | clients that retry after 1 s: uncached gets | puts | steal |
|---|--:|--:|--:|
| A: windows, and refusals at a quarter of the clients' timeout (`early-refusal.patch`) | 32 / 37% | about 25% | 1 to 13% |
| B: windows, newest first, deferred connections | 52 / 57% | 59 / 50% | 0 to 5% |
| C: B, but the oldest request that can still be in time starts | 54 / 54% | about 55 / 30% | 8 to 10% |
| D: C, with ages counted from the arrival, and the acceptor's rates from elapsed time | 71 / 71% | 59 / 37% | 0% |
| **E: D, with 2.5 instead of 1.5 latencies as the margin, and fewer accepts** | 72 / 66%; 66 / 54% | 63 / 55%; after the warm-up of 15 s, 73 / 76% | 0 to 5% |

- **A was my main wrong guess.** I expected 15 µs for a refusal. With 15,000 cold connections it costs 48 µs, of which 20 are in the kernel, against 140 µs for an uncached get. 35,000 refusals/s took most of the cores, and once sustained themselves at 70% load.
- **B ends timeouts too late.** Newest first lets the whole old backlog time out, and those clients then wait for new connections.
- **C failed through a detail.** A request that had waited in the accept queue counted as new, timed out at the end of the queue, and taught its tenant a timeout of 200 ms. And a busy scheduler stretched the acceptor's intervals.
- **D and E keep as many connections as can be served in time.** With a bounded number of clients, few attempts then time out. With an unbounded number, the calculated 41% remains the limit. The price is a latency near the timeout during the overload.

**The backlog is read, unlike the prototype's.** An unread request has no tenant but that of its connection's last request, which is wrong behind a proxy, and no group or timeout.
What costs is the turnover, not the reading: a request that is held for 4.5 s is read once in either design. Only new connections wait unread, and a peek finds their tokens.
They are accepted, at 38 µs each, because a short kernel queue would lock out health checks and light tenants too.

**Reading has a price for cached gets, which I found late.** A request that waits needs a coroutine, a timer and cold memory: 45 µs instead of 28. While every request passed the backlog,
goodput was 59 / 53%, which is below the 70% that followed, so the backlog never ended. At high rates new requests now overtake it: 81 / 80%. Starting its newest waiter then gave 86 / 87%.

## The window

The prototype's window was 200 ms of throughput and at least 1,024. That is too many for large values, too few at a distance, and shared by all groups. The new one is described on its type.
A model in virtual time (`lane_test.go`) and the survey found these faults of my first versions:

- A burst of small responses multiplied the rate, and admitted 100 large requests. Now a window never grows while its latency is above the target.
- A floor of 16 MiB in each of 3 lanes made the baseline 250 ms. With that and an open size of 1,024, goodput of 1 MiB puts at 4 times saturation was 19%; with 4 MiB, 38%; and with an open size of 16 floors, 101%.
- A light tenant tied with flooding tenants whose weights had been forgotten.

Each rule alone, by what the model's tests show without it:

| without | the model's result |
|---|---|
| the window | goodput 0 at twice the capacity; 83 of a light tenant's 250 requests are late or refused |
| reordering | goodput 0 |
| a lane per group | 1,131 of a healthy group's 8,000 requests are late or refused |
| starts below a tenant's share | the light tenant loses 80 of 250 beside large values |
| weights | it loses 138 of 250, and large values exceed the window |
| the baseline | 827 of 6,000 requests are refused after a leader becomes 300 ms away |
| the allowance for slow clients | 32 of 6,000 are refused |
| the FIN | a waiter stays for 4.5 s, and accepts are never limited |

## Results

Each figure is one run, unless two are given. Steal time was 0 to 1% unless stated. Every recorded history passed; cached gets record none.

| workload | clients | goodput at 2 / 4 times saturation | recovery, s | target |
|---|---|--:|--:|---|
| cached gets | 15 s timeout | 86 / 87% | 0 / 0 | met |
| uncached gets | | 80 / 81% | 2 / 0 | **missed** (85%) |
| puts | | 104 / 111% | 0 / 0 | met; saturation rose by 20% during the run |
| 1 MiB gets (design C; steal 3%) | | 130 / 109% | 0 / 0 | met |
| 1 MiB puts (steal 5%) | | 91 / 101% | 4 / 6 | recovery **missed** |
| uncached gets | 1 s, 3 attempts | 72 / 66%; 66 / 54% | 4 / 3; over 7 | **missed** (70%, 3 s). In the second run, the load afterwards was 82% of the later saturation. |
| puts | | 73 / 76% | 1 / 1 | met |
| uncached gets (steal 8%) | the same, with `X-Timeout-Ms` | 56 / 57% | 2 / 1 | **missed**: each refusal costs more than a deferred connection |
| behind HAProxy, 1 server core | 15 s timeout | 73 / 64% | 0 / 0 | **missed**; saturation varied by half |
| behind nginx, 1 server core (steal up to 20%) | | 84 / 83% | 0 / over 7 | **missed**; the same |
| HTTPS, 2 server cores | 700 ms, 3 attempts | 3 / 0% | over 7 | **missed** |

A light tenant with 50 requests/s lost 1 request in all direct runs together, and up to 11 of about 250 in a phase behind the proxies.

**Over HTTPS, blind retries still collapse.** The first backlog outlasts the 700 ms, all connections are lost, and 12,000 clients begin handshakes. At first goodput stayed 0 even after the load fell to 1,024 closed-loop clients,
because every handshake was with a client that had timed out in the kernel's queue. Waiting handshakes now defer connections too, and that load is served within 3 s. At 70% load the generator's own handshakes
then filled its 4 cores, so that run does not show what the gateway can do.

| script | before | after |
|---|--:|--:|
| `overload_outlasts_spike`: goodput in the spike; recovery | 0; never | 55%; 1 s |
| the same with a pause of 2 s | never | 1 s |
| `stalled_group_blocks_gateway`: the other group's failures; the cut group's longest request | 28 to 32%; 7 s | 0; 0.56 s |
| `slow_leader_delays_all_groups`, together with the leader's handover, on busy cores: median get | 40 ms | 4.2 to 4.5 ms |
| `distant_leader_limits_tenants`: median get | 700 to 1,250 ms | 4 ms |
| `starved_gateway_fails_late`, on busy cores: longest reply | over 9 s | 6.1 s |

**The cost at normal load is 2.5% of the servers' CPU, and 5% of the gateway's.** b4161851 and eba04c18 ran at once on the same 3 cores, each with 8,000 mixed requests/s, for four periods of 8 s.
Per request, the gateway took 41.4 µs (40.2 to 42.7) against 39.3 (38.3 to 40.7), the control nodes 46.0 against 45.5, and the storage nodes 18.5 against 18.5. I did not divide that among the rules.

## What remains

- With blind retries, an overload sustains itself while the load stays above about 75% of the capacity: timeouts and new connections take about a quarter of the cores.
- After an overload of large puts, the spare capacity serves old requests for 4 to 6 s, and some new ones are late meanwhile.
- More than 64 closed-loop clients whose queue lasts over about 0.7 s look like an overload, so some of their requests get 503 after 4.5 s.
- Over HTTPS, deferred connections share one class, so a light tenant's new connections wait with a flood's.
- `X-Timeout-Ms` does not interrupt a call in progress. A batch has the earliest deadline of its items, so one tenant's short timeout would fail the others' calls, and a shorter deadline of a write would shorten the retention of its result.
