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

**Not explained.** 170 of those 225 requests passed the generator's timeout of 15 s. Whether their replies had started was not recorded.
