# A budget for hedges

**Problem.** In a 30-minute run from disk on separate machines ([scale.md](scale.md#the-second-round)), a short slowdown in minute 12 became an overload that lasted to the end.
The gateways kept receiving 160 MB/s each and delivered about 100, and fetches took 1 to 3 s. The hedge delay is at most 1 s, so every fetch asked two or three nodes, which kept the queues above 1 s.

**Decision.** After a burst of 1,024, one in 10 fetches of a lane may hedge. A fetch without budget tries again after each hedge delay. A failed source is still replaced at once.

| option | outcome |
|---|---|
| no upper limit on the hedge delay | not built: an average that an overload left behind would delay the failover from a silent node |
| cancel the slower request | not built: its bytes are mostly in the socket's queue already |
| a budget | chosen |

**Measurement.** The same cluster at 11,000 gets/s, with all storage nodes paused five times for 1.5 s from second 10 on. One run each; the second build also has half an hour of other changes.

| get p99 in second | 10-15 | 25-30 | 40-45 | 55-60 | failed or unsent requests |
|---|--:|--:|--:|--:|--:|
| without | 8.4 s | 9.6 s | 12.9 s | over 15 s | 107,641 |
| with | 7.0 s | 4.9 s | 2.6 s | 0.45 s | 225 |

170 of those 225 requests passed the generator's timeout of 15 s. In a [later overload](disk-run.md) all 98 timeouts were large gets whose response had begun: the generator limits a whole download,
and the gateway promises only its start. 25 MiB are 25 rounds of two pieces, so they take 15 s once a fetch takes 0.6 s. The 170 themselves were not classified. The report now calls such errors `download_timeout`.

## Two more ways to fetch too much

**A timeout was a hedge without budget.** A call ended after 5 s, its bytes arrived nevertheless, and the next member was asked at once. A call now outlasts its request.
Only a connection that has answered nothing for 3 s is left without budget. With all storage nodes limited to 400 Mbit/s together, `cold` at 1,500/s for 25 s had 1,720 and 2,256 errors before, and 631 and 953 after.

**A node that answered late kept its share**, because any answer cleared its slow mark. It is now asked last while a fetch on that lane is older than the hedge delay, unless the gateway has yet to read its responses.

| `cold` at 2,000/s, one node limited to 200 Mbit/s, alternating | without | with |
|---|---|---|
| large get p99, ms | 122, 122 | 73, 68, 73 |
| large gets over their limit | 9.7, 6.9% | 0.4, 0, 0.1% |
| small get p99, ms | 29, 28 | 15, 25, 22 |

On separate machines, intervals of 10 s showed no difference beyond their noise, with or without a limited node. Nor did half the delay, or ignoring the gateway's domain.
