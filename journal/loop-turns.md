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

Two virtual machines with 5 server cores and up to 4% steal time show the stalls that B is for. Cells are p50 and p99 in ms.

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
