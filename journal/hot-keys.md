# Refusals and hot keys in the status

The status named the busiest tenants, but not whether they were being refused, or which key they were requesting.

| option | verdict |
|---|---|
| Prometheus labels per tenant | 40,000 tenants times the statuses on each gateway; and key names would reach monitoring tokens. |
| Columns in the billing reports | Replicates diagnostics, and puts key names into the root group's log. |
| A space-saving sketch that sees every request | A hash and a lock for each get. |
| A fixed sampling rate | At 1 in 1,000, an operator's 200 test requests are invisible. At 1 in 10, the peak pays. |
| **A sample of fixed size, reported in heartbeats** | Exact up to 512 requests in 5 s, and the same memory at any rate. |

Only the last was built. Each request draws a random number, and is sampled if it has no bit of a mask. When the 512 slots are full, the mask gains a bit, and the samples that have it are dropped.
So the common case is one random number and one read of a cache line that rarely changes. The keys' memory is allocated at the start. A key needs 5 samples in the minute, because otherwise uniform traffic shows random keys as hot.

`BenchmarkRecordKey` takes 20 to 21 ns per request in 3 runs, including the summaries at 100,000 requests/s. That is under 1% of any get that costs over 2.1 µs (calculated); no comparison of whole gateways was run.

The first version counted 409 `deadline_required`, with which every client starts, so each tenant appeared to be refused. Refusals are counted exactly, on the path of failures only, for the first 2,048 pairs of tenant and status in each 5 s.
The root leader adds the names of keys only for an admin token. The flag is off by default, so another caller of `buildStatus`, such as the metrics, gets none.

## Slow uploads

`request_seconds` counted from a request's arrival, so a client that paused for 400 ms in its body added 420 ms. The log of slow requests and the admission window already subtracted the stage `receive`, and now the histogram does.
That stage includes the hashing of the value. A slowly sent header still counts.
