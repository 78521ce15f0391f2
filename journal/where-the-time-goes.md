# Where the time goes

## The question

With 600 storage nodes, 30 control nodes and 50 gateways at 320,000 requests/s, do machines compute or wait, and for what? Which machines end a load or a repair last, and why?
One machine cannot answer that: its 32 cores are fewer than the 72 that the load needs, and its nodes share a disk and have no network between them.
The earlier runs recorded neither the stages of a request, nor steal time and retransmissions per machine, nor when each node finished a repair.

## The run

Commit 33871786, once, on 166 virtual machines (AMD EPYC) for 11 minutes, which cost 76 core-hours: 30 control nodes with 3 cores, 50 gateways with 2, 60 machines with 10 storage nodes and 2 cores, and 24 generators with 4.
The workload is `small` with 40,000 skewed tenants and affinity, and the repair delay is 10 s. The nodes and the rate have the required size. **The data does not: 6 million keys, not 2 billion**, because puts would need about 750 core-hours to load those, and the offline fill does not exist yet.
No answer was wrong among 64 million, and no request at 320,000/s failed, also through both faults.

`record-usage.py`, `record-metrics.py` and `record-stages.py` in `scripts/scale` recorded it, and `summarize-time.py` printed [the full tables](scale/time-33871786.md).
**The hosts were busy:** they withheld 14 to 21% of each role's CPU time, and up to 69% of one machine's. The network is a tunnel that runs on the machines' own cores.

## The table

Shares are of all cores of the role's machines: **node** is certkv in user mode and in the kernel (mostly sending and receiving), **I/O** is the tunnel and the kernel's workers (packets and fsyncs), and **idle** includes waits for a disk.

| phase | took | the limit | 50%, 90%, last | busiest role: node, I/O, stolen, idle | why the last were last |
|---|---|---|---|---|---|
| load 6 million keys | 114 s | 1.2 s (a) | generators: 87, 91, 114 s | storage: 16 + 14%, 44%, 20%, 5% | More work: the largest tenant's generator has 2.3 times the keys. |
| serve 320,000/s for 60 s | 62 cores, 192 µs per request | 6.4 cores, 20 µs (a) | all at once, by the schedule | gateways: 12 + 9%, 39%, 21%, 18% | |
| one get at that rate | 57 ms | 4 ms idle; 14 ms beside this load (b) | p50 57, p90 213, p99 1,286 ms | | Slower machines (below). |
| one put at that rate | 102 ms | 8 ms and two fsyncs (b) | p50 102, p90 309, p99 1,909 ms | | The same. |
| offer 640,000/s for 15 s | 458,000/s served | 15 million/s (a) | get p50 3.4 s; 30% never sent | gateways: 16 + 10%, 41%, 29%, 4% | The gateways' machines were full. |
| lose 10 storage nodes under load | 39 s | 10 s (c) | nodes: 18, 21, 39 s | gateways as before; storage: 13 + 10%, 31%, 14%, 33% | Faults: 6 live nodes were declared dead too. |
| lose a domain under load, 4.9 million bodies | 110 s | 41 s (c) | nodes: 88, 98, 110 s | storage: 19 + 16%, 36%, 14%, 14% while the load ran (until 68 s); then 70% idle | More work: the last two machines pulled 1.6 and 3.7 times the median, and had only 5 to 10% stolen. |

- (a) Calculated from single-machine microbenchmarks with full batches: 17 µs for a get over HTTP and 63 µs for a put, on the servers' 310 cores. It leaves out the tunnel.
- (b) A round trip takes at least 2 ms. A get needs 2 and a put 4. `probe-network`, which only forwards along a get's hops, had a p50 of 14 ms and a p99 of 182 ms during this load.
- (c) The repair delay, which is fourfold for a domain, and then 44 million listed references at 0.8 µs on 75 cores, and 2.5 GB at 32 MiB/s per node. Both take under a second.

What a request waits for at 320,000/s, in ms, from 1,700 to 5,000 samples of each kind. The sampler has one request in flight per gateway, so it misses most of a stall, and its slowest 1% is lower than the generators' p99.

| request | total | to and from the gateway | read, admitted | storage nodes | index group |
|---|--:|--:|--:|--:|--:|
| cached get, typical | 36 | 10 | 1 | | 25 |
| slowest 1% | 439 | 120 | 83 | | 236 |
| uncached get, typical | 49 | 11 | 1 | 12 | 25 |
| slowest 1% | 575 | 108 | 35 | 184 | 247 |
| put, typical | 98 | 10 | 2 | 23 | 64 |
| slowest 1% | 604 | 127 | 67 | 187 | 223 |
| list, typical | 58 | 11 | 1 | | 46 |

## What it says

**The machines are busy, and with messages, not with requests.** certkv uses about ten times the limit, and each role's packets and fsyncs cost about as much again, or more.

| count at 320,000/s | measured | with full rounds |
|---|--:|---|
| copies per storage fsync | 1.1 (51,600 fsyncs/s) | up to 64, if the writer chooses the placement |
| writes per log entry | 4.4 (4,800 entries/s) | about 33, with one entry per group every 24 ms |
| packets per request at a gateway | 4.3 | under 1, with streams |
| gets that reach a storage node | 4% | |

Storage nodes cost the most (24 cores, and 14 more in kernel workers), although only a tenth of the requests reach them. In one profile per role, system calls take 33% of a gateway's time, 23% of a leader's and 42% of a storage node's; Go's scheduler takes 3%, 4% and 19%.
So each machine needs less to do: streams for the packets, and chosen placement for the fsyncs, come before any tuning of the code in between.

**The tail is slow machines, and nothing routes around them.** A gateway's median get follows its stolen time (correlation 0.89), not its load (0.19 with its packets): 25 ms on the best ten, with 11% stolen, and 103 ms on the worst five, with 42%.
Those five kept their full share of the requests. A get's index stage takes 2.4 times the client's own round trip, because it waits for the next round and then for the slowest of three voters. It needs a hedge, and clients that leave a slow gateway.
The two worst generators had 48% stolen, and lagged 1.6 and 2.5 s at p99, so the overall p99 is partly theirs. The other 22 had a p99 of 279 to 922 ms.

**The repair mostly waits, and then makes work for itself.**

- 40 of its 110 s are the repair delay.
- Up to 67 live storage nodes were `suspect`, 7 were declared dead, and 205 placement groups were unwritable for a moment. The map changed 342 times.
  **That went on for 25 s after the load had ended, on machines that were 70% idle**, so steal time does not explain it. It was not traced. A candidate is the root leader's window of 128 KiB for maps and lists, which heartbeats' replies may share.
- The same happens without any injected fault. During the preload, 48 nodes were suspect and 13 dead, and 597,000 bodies were pulled. With the default delay of 30 s, fewer would have been declared dead.
- A repair lists 9 references for each body that it pulls.
- Under load, the typical put took 208 ms in place of 98, and gets were unchanged. The collapse of the [third round](scale.md#the-third-round) did not recur, with half as many bodies to repair.

## Wrong guesses

- That 2 cores suffice for a gateway that uses 0.43. The tunnel and the kernel's workers took another 0.78, and the host 0.42, so these latencies are worse than the third round's with 3 cores (p50 24 ms), and 458,000/s is these machines' limit and not certkv's. Give a gateway 4 cores next time.
- That the leaders' fan-in is the first limit. Their machines were 24% idle at 15,500 packets/s, and their load did not grow with the offered rate, because rounds grew instead.
- That retransmissions explain the tail. They are 0.2% of a gateway's packets.
