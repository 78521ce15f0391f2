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

**HTTPS** first kept a goroutine per connection. That cost 59 µs of gateway CPU per 1 KiB get at 60,000/s against 30 µs for plain HTTP, and 47 against 25 µs
at saturation (105,000 against 198,000 gets/s on 8 cores; one run on a quiet machine, `measure.py https`). `crypto/tls` resumes a read that failed with a
temporary error, so the poller now holds TLS connections too, and only the handshake has a goroutine. Input that TLS has buffered gives no socket event;
such a connection is released with `EPOLLOUT`, which fires at once. Afterwards, on a loaded machine, the gateway took 28 against 22 µs per get at saturation, and 50 against 49 µs
per put (78 against 55 before, on the quiet machine). The second frontend is gone.

Fairness between tenants is in [tenant-isolation.md](tenant-isolation.md).
