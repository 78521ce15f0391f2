# What a paced loop waits for

**Problem.** On quiet cores, get p99 was 7 to 9 ms where 0.1.0 had 5 to 6, so any jitter exceeded the limit of 10 ms. A turn of the paced loop polled once, ran all jobs, and then sent
what they had collected. That had three faults.

1. A node's reply waited for the next tick, and so did each fetch.
2. A turn's lookups left after its responses, which take twice as long as reading the requests. Their replies then missed the next poll too.
3. Only one runner polled. While it was descheduled or waited for a page, the others ran out of jobs and ended.

## Method

Consecutive runs of one binary differ by more than these changes gain. So one run alternates between variants in slots of 230 ms, in a random order that all processes derive from the wall clock
(`experiments/gateway/loop-variants.patch`, against 3f8d465). The gateway times gets from their estimated arrival to the start of the response, which is 0.3 to 1 ms less than the client sees.
A stall that spans slots still falls on an arbitrary variant, so the table has the p99 of the median slot. The variants without immediate replies slept outside the Go scheduler, unlike the old code.

## Options

6 server cores of a shared host, 300,000 keys of `small` in 4,000 tenants, about 17 slots per row, and no profile-guided optimization.

| rate | variant | µs per operation: gateway + control + storage | p50, ms | p99, ms |
|--:|---|---|--:|--:|
| 50,000/s | before | 35.7 + 26.0 + 4.3 | 2.9 | 6.5 |
| | A: a flush follows only the jobs that were queued before it | 36.9 + 27.4 + 4.2 | 3.0 | 6.9 |
| | B: the first runner without jobs polls | 36.6 + 25.2 + 4.1 | 3.0 | 6.3 |
| | C: replies wake the loop | 36.5 + 23.9 + 4.4 | 2.5 | 6.2 |
| | A, B and C | 37.0 + 30.0 + 4.2 | 2.3 | 6.4 |
| | A, B, C and D: clients are polled every 2 ms, and lookups leave at once | 36.4 + 22.5 + 4.3 | 3.0 | 7.1 |
| 5,000/s | before | 67 + 122 + 28 | 2.3 | 4.0 |
| | A and B | 71 + 131 + 30 | 2.3 | 4.0 |
| | A, B and C | 67 + 115 + 29 | 1.7 | 3.3 |
| | A, B, C and D | 61 + 113 + 28 | 1.7 | 3.2 |

Two virtual machines with 5 server cores and up to 5% steal time show the stalls that B is for. Cells are p50 and p99 in ms.

| variant | `small`, 1.5 million keys, 70% hits, 35,000/s | `mixed`, 70,000 keys, 12,000/s |
|---|---|---|
| before | 5.1, 14.0 | 8.0, 27.5 |
| A | 4.6, 10.8 | 6.0, 21.0 |
| B | 4.2, 10.7 | 6.0, 18.0 |
| C | 4.8, 18.4 | 6.7, 24.4 |
| A, B and C | 3.9, 10.3 | 5.3, 20.5 |
| A, B, C and D | 4.9, 16.9 | 8.2, 30.2 |
| before, in a later run at 45,000/s and 14,000/s | 8.2, 21.4 | 7.4, 22.6 |
| A, B, C and D in that run | 5.8, 15.4 | 6.7, 20.8 |

All four were kept: A and B for the stalls, C for 0.4 to 0.6 ms, and D for 4 to 7% of the CPU time. Only C and D show on the quieter host.
As built, a flush waits until as many jobs have finished as were unfinished when it was queued. Otherwise another runner's last requests made a round of their own.

## Tuning the result

`small` at 65,000/s, by the same method (`experiments/gateway/loop-tuning.patch`, against 3e47612).

| variant | µs per operation | p50, ms | p99, ms | kept |
|---|--:|--:|--:|---|
| unchanged | 56.1 | 3.7 | 9.1 | |
| clients are polled every millisecond | 57.5 | 2.8 | 8.1 | from 24,000/s on |
| a flush waits for at most 64 jobs | 58.9 | 3.6 | 8.3 | no |
| another runner per 100 µs of backlog | 56.0 | 3.7 | 8.2 | no |
| chunks of 6 jobs | 55.9 | 3.7 | 7.7 | no |
| the last two, with polls every millisecond | 60.1 | 3.1 | 10.5 | no |
| no fair queue, as a bound | 52.8 | 3.5 | 8.3 | no; it now has half the map operations, and 1.2% of a profile in place of 1.7% |

In another run, 3 or 6 gateway threads in place of 4 had a p99 of 14.9 and 12.1 ms against 10.4.

## Against 0.1.0

dcae9e0, with every other change up to it, and 33f4980 in alternating runs of 7 or 8 s on the shared host. Both have profile-guided optimization, and nearly every get hit the cache.
`small` and `mixed` have 40,000 tenants. Fewer than three figures mean fewer runs. The first run of 33f4980 on `small` is from an earlier series.

| workload, keys | rate | operations per CPU-second: 33f4980 | dcae9e0 | get p99, ms: 33f4980 | dcae9e0 |
|---|--:|---|---|---|---|
| `mixed`, 45,000 | 5,000/s | 2,290, 1,742, 1,815 | 3,925, 3,974, 4,094 | 7.3, 6.2, 5.9 | 4.1, 3.7, 4.8 |
| | 30,000/s | 11,716, 8,830, 8,435 | 8,812, 9,035, 9,251 | 249, 8.4, 7.6 | 7.8, 8.4, 6.9 |
| `small`, 300,000 | 36,000/s | 11,952, 13,299 | 16,326, 11,567 | 9.2, 81 | 4.8, 9.2 |
| | 50,000/s | 14,122, 14,459 | 12,990, 14,024 | 11.1, 9.7 | 34, 20 |
| | 70,000/s | 17,800, 18,146 | 19,133, 17,707 | 23, 22 | 15, 41 |
| `writes`, 100,000 | 14,000/s | 4,634, 5,218 | 6,514, 6,769 | 6.9, 7.5 | 7.9, 6.5 |
| | 19,600/s | 6,069, 6,797 | 6,005, 7,299 | 9.6, 10.8 | 79, 16 |

In the runs above 70 ms, the generator itself lagged by 38 ms or more. **The targets of 2x and 3x are missed;** [roofline.md](roofline.md) has the profile. Two faults remain, with unknown causes.

- From about 60% utilization on, get p99 is mostly still above that of 0.1.0. At saturation a quarter of the cores' time is idle, while the leaders' threads wait for a core as long as they run.
- On `mixed`, put p99 exceeded 50 ms in five of six runs (39 to 113 ms), against three of six for 0.1.0 (23 to 342 ms). Other work shared the disk.

A last series on `mixed` at 5,000/s, with 4,000 tenants and 30,000 keys, **does not confirm the CPU gain of D** for the code as built. The clusters alternated, with two runs of 6 s each.
Relative to the storage nodes, the control nodes took about 12% more CPU time. The empty poll before each wait, and the more frequent root entries, are untested candidates.
Put p99 was 35 to 38 ms in every run.

| build | operations per CPU-second | get p50, ms | get p99, ms |
|---|---|--:|--:|
| 897f00c | 5,431, 6,089, 4,480, 4,909 | 2.5-2.6 | 7.3-8.6 |
| the parent of c81ae06, which has heap prefaulting and the old loop | 5,362, 5,567, 4,388, 4,709, 4,591, 4,302 | 2.5-2.6 | 4.2-6.5 |
| dcae9e0 | 4,175, 4,777, 4,893, 5,006, 3,709, 3,971 | 1.9-2.1 | 3.7-5.0 |
