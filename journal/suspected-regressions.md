# Three suspected regressions against 33871786

**Problem.** The final measurements suggested that uncached 4 MiB gets cost a quarter more than in the release, that `dominant` and `cold` hit the cache less and have a higher get p99,
and that a gateway gains nothing from 16 cores. The first did not recur, the hit rate has a known cause, and the p99 and the scaling remain unexplained. No code changed.

The new build is 01d4d021 unless another is named. All runs had 8 cores for servers and generator together, on a busy machine. Runs marked † shared even those cores with a test suite.

## Uncached 4 MiB gets are cheaper than in the release

The suspicion came from consecutive runs: 68 to 76 gets per CPU-second at a2f9eb2d, against 92 to 94. Alternating runs of `peers -workloads uncached-4m`, each with a new cluster on 5 cores,
gave these medians of 3 measurements. Every answer was checked, and 92 to 96% of the bytes came from the disk.

| new build | release | new | ratio |
|---|---|---|---|
| 01d4d021, 250 keys, 3 s | 101, 121, 121 | 136, 144, 161 | 1.35, 1.19, 1.33 |
| a2f9eb2d, 166 keys, 2 s † | 57, 59, 66 | 79, 76, 77 | 1.38, 1.28, 1.18 |

A separate loop of 16 workers, which checked only status and length, took 10.0 to 10.4 ms of server CPU time per get against 12.4 to 13.4, in 4 alternating slots. The gateway and the storage nodes both gained.
**Wrong guess:** that pieces of 1 MiB had made it slower. The release alone scored 56 to 125 within a quarter of an hour, so consecutive runs cannot show a difference of a quarter.
The first comparison also had idle peers beside the new build only, which was not repeated.

## The size classes' shares explain the hit rate

[bulk-bytes](bulk-bytes.md) changed the guaranteed shares from 40, 40 and 20% to 30, 25 and 45%, and timed that on `mixed` and `large` only. On `dominant`, 0.1% of the values have about 40% of the bytes (calculated), so they fill their share.
Admission, accounting and the placement of small bodies are not the cause: the old shares alone restore the release's hit rate.

`dominant` with 50,000 keys and a cache of 256 MiB, at 8,000/s, in alternating slots of 4 s. The new builds used streams in the even slots. Steal time was not recorded.

| build | hits, % | operations per CPU-second | get p99, ms |
|---|---|---|---|
| release | 99, 96, 90, 85, 82, 83 | 4,359, 4,948, 4,814, 4,576, 5,084, 5,257 | 18.0, 7.9, 6.9, 7.3, 6.4, 6.7 |
| new (kept) | 99, 97, 94, 75, 73, 77 | 5,971, 6,280, 5,694, 5,911, 5,690, 5,697 | 12.9, 7.4, 7.1, 9.5, 22.0, 10.7 |
| new, with the old shares | 99, 96, 90, 85, 82, 83 | 5,734, 6,128, 5,501, 5,747, 5,899, 5,465 | 13.4, 9.5, 9.3, 7.7, 8.1, 10.4 |

A second series† ended with 86% for the release, 86% for the old shares and 79% for the new ones. `cold` was not run; its smaller share for small values probably has the same effect.

**The shares stay.** The old ones gained no CPU time here, cost up to 6% on `large`, and did not restore the release's p99. In the last three slots their p99 was lower, which three slots this noisy do not establish.
A rule that divides the cache by each class's saved cost per byte would need no constants. It was not built.

## The get p99 of `dominant` is unexplained

The table above shows the regression too: after the first slot, the release has a median of 6.9 ms, and both new builds 9.3 to 9.5. The second series† also had the new build with three index groups, as in the release,
and without [direct waits](direct-waits.md). Its slots ranged from 6 to 98 ms, with the release at both ends, so it decides nothing. Both remain candidates, and need an idle machine.
With one group, a single leader with 2 processors serves all lookups, the pages of 500 keys and the commits. On a stream, a small response can also wait for 256 KiB of a large one, and for the socket's buffer.

## One gateway's scaling is unexplained

Sixteen cores were not available, and no figure of the release on 16 cores was compared, so this is not known to be a regression. Cached gets in a closed loop, with the gateway on 3 cores†, in thousands per second:

| | HTTP, 2,048 connections | HTTP, 8,192 connections | streams, 8,192 requests |
|---|---|---|---|
| release | 69, 26, 36 | 35, 20, 26 | |
| new | 36, 39, 41 | 29, 35, 28 | 77, 102, 93 |
| new, with congestion never detected | 31, 35, 32 | 20, 33, 25 | 67, 102, 68 |

The fair share delayed no request, so it was not the limit here. More connections lowered the rate in all nine pairs, also in the release. `survey_scaling.py` opens 512 connections per core,
so its fall from 8 to 16 cores may come from the connections; a survey with a fixed count would tell. It also uses four streams at any core count, each with one reader and one writer.
By reading, the loop has one polling runner and one queue, and adds a runner only per millisecond of backlog ([get-path](get-path.md)).
