# 30 minutes from disk

**Target.** With data of 5 times the memory, 70% of the maximum rate and a destroyed node, no request fails, and get p99 rises by at most 25%. [The first attempt](scale.md#the-second-round) collapsed. Two more did not, and **both missed the target**.

12 storage machines had 1 core, 3.0 GB of available memory, and about 325,000 bodies in 17.5 GB each. There were 3 control machines, 6 gateways of 3 cores, and 6 generators, which do not retry.
The workload was `cold` with 1.3 million keys, size weights of 0.6336, 0.33, 0.0347 and 0.0017, and 4.5% writes. Collection ran every 5 minutes. The network is a tunnel that takes more CPU time than the nodes.

| | 4f7ca05 | 35308bf |
|---|---|---|
| rates without an error | 12,000 and 16,000/s for 40 s | 16,000/s for 60 s |
| rates with errors | 20,000/s | 18,000/s, and 13,000/s while a gateway lost over half of its CPU time |
| rate of the run | 12,600/s | 11,200/s |
| correct and wrong answers | 22.1 million, 0 | 20.1 million, 0 |
| status 503; timeouts and closed connections | 2,306; 346 | 29,397; 1,414 |
| never sent | 579,480, all by one saturated generator of 2 cores | 0 |
| repair, after the delay of 30 s | 74 s | 234 s |
| disk bytes written per byte received | 1.9 | 2.0 |
| files over bodies | 1.08 to 1.25 | 1.15 to 1.22 |
| scrubbed | 110 GB | 106 GB |

Get p99 of the median second, in ms by minute. A failed request counts as 15 s, and the minutes with repair are bold.

- 4f7ca05, from one of the five generators that kept their schedule: 160, 84, 57, 53, 65, 51, 73, 63, 57, 69, 86, 117, 49, 50, 77, 89, **67, 139**, 66, 59, 124, 162, 72, 75, 66, 59, 100, 57, 76, 53.
- 35308bf: 1,278, 132, 189, 433, 3,015, 2,228, 129, 110, 98, 135, 15,008, 5,177, 1,163, 179, 237, 389, **270, 290, 160, 173**, 367, 251, 193, 229, 251, 631, 692, 776, 248, 197.

Failed requests of 35308bf by minute: 3,644, 27, 0, 350, 5,601, 4,309, 48, 0, 0, 0, 5,975, 5,753, 1,755, 0, 5, 18, **3, 3, 0, 9**, 9, 0, 0, 0, 11, 1,045, 1,304, 927, 14, 1.

## Causes

**Gateways lost their CPU time to the host.** In each minute of the second run with over 1,000 failures, a gateway had 49 to 67% steal time, and only those three gateways logged a 503.
The first run's failed gets came within two minutes, in which one gateway had up to 40%. A gateway with half of its cores is offered more than it can serve, and the generator does not turn to another.
**It then fails a get after 9 s, instead of refusing it at once**, so a client that retries would wait that long too. That is not fixed.
It also received 130 MB/s and delivered 48, which [longer timeouts](hedge-budget.md#two-more-ways-to-fetch-too-much) reduced: 94 and 81 in the second run's trial at 13,000/s.

**Repair doubled get p99** in the first run. The second is too noisy to judge. Most nodes were at the minimum repair rate of 32 MiB/s, a third of what these machines can transfer.
That minimum was kept, because it [bounds the time with two copies](repair-rate.md).

**Garbage could fill a disk.** After the repair, live bytes were 78% of a disk. Compaction would have waited for 1.25 times that, beyond the 98% at which a node counts as full.
It now also keeps a tenth free. One node still fell to 0.2 GB during the second run's repair, and logged a full disk twice; the cause was not traced.

The preloads showed [false exclusions](put-overload.md#on-separate-machines-again). Before the second run, a storage machine and a generator with about half of the others' speed were replaced.
