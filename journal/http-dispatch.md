# Dispatching HTTP requests in batches

**Problem.** With fasthttp's goroutine per connection, the gateway was 63% of all CPU on `small`: 33 µs per operation at saturation and 60 µs at
30,000 operations/s. The profile was flat. About 15 µs was the kernel; the rest was cache misses on per-connection buffers, touched once before
the lookup and again after it, and a thread wakeup for each arrival, although the request then waited for the next lookup batch anyway.

| option | outcome |
|---|---|
| Goroutine per connection | Kept for HTTPS at first; see below. `experiments/gateway/goroutine-per-connection.patch` applies to 1a7b83a. |
| Our own HTTP server in an event loop | Not built: a second parser and a second get handler. |
| A poller that answers simple gets and hands the rest to fasthttp | Not built: two paths for gets, and conditional or Workers KV gets stay slow. |
| A poller that only schedules: prefetch the heads, then feed many connections' requests through one `ServeConn` | Chosen. Each get is parsed twice, and there is one handler. |

**Measured** (`small` with 50,000 keys at 60,000 operations/s, 8 server cores, 3 s, alternating):

| | gateway CPU per operation, µs | get p50, ms |
|---|---|---|
| dispatcher | 34.4, 35.4, 34.3 | 2.11, 2.17, 1.95 |
| goroutine per connection | 49.1, 45.3, 48.7 | 1.71, 1.55, 1.68 |

Single runs on a busier machine: 60.5 to 42.2 µs at 30,000/s, and 33.3 to 29.0 µs at saturation.

**Wrong guess.** The estimate was 18 µs at saturation. The kernel's share did not shrink (`sendto` alone is 10 µs here, including the
loopback delivery and the client's wakeup), and the user part still misses the CPU cache on tokens, tenants and bodies.

**A fault of the first version.** The poller sleeps on a second epoll instance that the Go runtime watches, and that forwards events only while it is armed.
Arming it wakes nobody for input that arrived just before, so an idle gateway could hold a request until the next one came. The conformance
suite caught it on two starved cores. The poller now looks once more after arming.

**Fairness.** Refusing a flooding tenant does not protect the others: a 503 costs as much as a cached get and brings the next request sooner.
The dispatcher sees each tick's requests together, so it defers the tenant's requests instead, to 15,000 gets per second and core, and only
while other tenants are active. The cost is that one tenant cannot use more than about half of a shared gateway.

**Large transfers.** The first version charged a tenant for an upload's bytes in the same queue, which delayed that tenant's own gets, and charged nothing
for downloads, whose size is unknown before the lookup. Values above 1 MiB now wait in a limiter of their own per tenant, also only while others are active.
Other tenants' get p99 in ms, in three alternating runs (6184ab9 against 66bb8df, which also spreads the followers' batches; the host stole more CPU in the earlier commit's runs):

| flood | before | after | the flooding tenant's rate |
|---|---|---|---|
| none | 4.4, 26.2, 5.5 | 1.5, 2.0, 1.5 | |
| small requests | 24.8, 12.7, 6.8 | 9.6, 7.2, 5.3 | 66,000/s in both |
| 25 MiB gets | 139, 237, 176 | 5.8, 8.7, 6.0 | 410/s, then 31/s |
| 25 MiB puts | 338, 175, 28 | 9.2, 8.6, 22.4 | 22/s, then 5/s |

The target of at most twice the p99 is still missed, and chunked uploads, whose size is unknown, are not limited.
