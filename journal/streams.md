# One stream for all tenants

**Problem.** A batch has one token. A host with 40,000 skewed tenants rarely has two requests of one tenant at once, so `/v1/batch` gained nothing: 56 µs of server CPU per get
against 53 over plain HTTP, at 20,000/s. Client sockets and epoll took 15 µs of each request at 30,000/s. A host also needed a connection per request in flight.

## What a prototype measured first

Gets of `small` alone, on 33871786, in µs of all servers' CPU. The prototype had no flow control, no chunks, no fair share, and a second parser for its fast path.

| | µs |
|---|--:|
| HTTP, 40,000/s | 40 to 43 |
| 8 streams | 29 |
| 8 streams, a fast path without a coroutine, a head cache, and no request counts | 19 |
| the same with 32 and 256 streams; over HTTP | 26, 31; 29 |
| the same at 5,000/s and 100,000/s | 102, 11 |
| roofline of a client socket: one request per connection; 8 streams | 10.1 to 11.9; 4.1 to 4.8 |
| roofline of a whole get at 40,000/s (estimated): HTTP; streams | 17; 10 |

A stream needs about 1,000 requests/s to gain anything, and a read round costs 240 to 340 µs whatever it carries. The prototype refused values above 32 KiB, and the client
repeated them over HTTP. That made the gets of `mixed` cost 82 µs against 57.

## Decisions

The constants below come from reasoning and from the prototype. Unless a number is given, the alternatives were not built.

**Frames carry HTTP's header text.** The start line and the fields go into the same `fasthttp.RequestHeader`, and pass through the same handlers. So every tenant route and
option works on a stream, also a later one, and a test compares the two interfaces' responses byte for byte. An edge token is `Authorization` with `X-Tenant-Id`, a known hash is
one more field, and a long wait is a request that stays open.

- *Typed binary frames* would save parsing (6.6% of the gateway's profile), the searches for header fields (2.6%) and part of the encoding. They need a second parser of every option.
- *HTTP/2* has the same features, but net/http's server alone costs more than the whole cluster ([multiplexing.md](multiplexing.md)), and the proxies speak HTTP/1.1 to gateways.
- *WebSocket* passes more proxies, but masks every uploaded byte, and has neither ids nor credits.

**One stream per gateway,** because fewer streams are cheaper (above). Its price is that one goroutine reads it, and that a lost packet delays all of its requests.
The Go client opens it only at 3 concurrent calls, so a command that makes one request waits for no upgrade.

**The upgrade needs a token,** though it permits nothing. Otherwise a stranger could hold 10,000 tasks per connection. The token's tenant also owns the stream's share of memory.

**Credits are counts that only grow.** A limit on open requests, as in HTTP/2, has a race whenever it shrinks. A request's credit returns with the write of its response,
so a client that does not read can queue nothing more, and the gateway never has to stop reading. Pongs are merged for the same reason.

- The first guess was 4,096. The client gives a tenant as many open requests as there is credit left, which is half, and a restore keeps 4,096 puts in flight. So it is 10,000.
- Credit cannot bound the gateway's memory: it cannot be taken back from an idle stream, and there may be thousands. So all streams share a pool of 256 MiB, and a request that
  finds none gets a reset of 12 bytes. A batch instead holds its admissions until it is read. With many tenants on one slow link, that would take everyone's.
- The gateway does not yet withhold credit under overload. A request that waits in the backlog keeps its credit, which pushes back only at 10,000.

**Chunks of 64 KiB** match the hash tree's. Small frames go first, and transfers take turns. A write has up to 256 KiB of chunks, or 16 KiB after one that had to wait, and
`TCP_NOTSENT_LOWAT` keeps the kernel's queue at 128 KiB. So only those and the bytes on the network are ahead of a small frame. An upload starts without credit, which costs a round trip above 32 KiB,
and lets a refusal cost nothing.

**A reader task and a writer task** share the socket. crypto/tls takes its output lock during a read of a key update, so a blocked write would have blocked the event loop.
Records are therefore encrypted into memory, and written afterwards.

**The age of a request.** A gateway refuses a write that has waited in it for 9 s. After its pause, the socket's buffer has old requests, but so do the client's and a proxy's,
and those arrive looking new. So input that has waited 1 s causes a ping, and everything up to the pong has that age.

## Results

3 cores for the 13 servers and 3 for `certkv bench`, loopback without TLS, three alternating runs of 3 to 4 s on one cluster, every answer checked. The machine's other 26 cores
were overloaded, steal time was 0.8 to 5.4%, and the first run of each row had a colder cache. Both columns are one build, from before the request counts and the admission were reworked.
The figures are µs of CPU per operation.

| workload | gateway, HTTP | gateway, stream | all servers, HTTP | all servers, stream | generator: HTTP, stream |
|---|---|---|---|---|---|
| gets of `small`, 100,000 keys, 40,000/s | 27.8, 26.4, 27.1 | 20.4, 18.1, 17.4 | 44.7, 39.3, 42.8 | 39.2, 31.5, 30.9 | 26, 27 |
| `small`, 100,000 keys, 30,000/s | 33.4, 32.1, 31.5 | 28.2, 24.9, 24.4 | 74.3, 70.2, 68.9 | 75.8, 61.3, 62.5 | 31, 35 |
| 300 tenants, 16 B to 16 KiB, 2% lists, 15,000/s | 42.6, 37.9, 41.6 | 37.6, 33.3, 31.2 | 99, 90, 101 | 103, 91, 91 | 47, 52 |
| `mixed`, 20,000 keys, 8,000/s | 61.3, 56.2, 57.3 | 70.5, 57.8, 56.3 | 169, 157, 154 | 184, 168, 148 | 60, 75 |
| `large`, 4,000 keys, 2,000/s | 251, 195, 187 | 308, 249, 230 | 688, 585, 533 | 748, 631, 596 | 133, 200 |

A stream saves the gateway 7 to 9 µs per small request, which is the roofline's difference between the sockets. It saves nothing on `mixed`, and **costs the gateway 15 to 25% more on `large`**,
and the client half more. Each byte is copied once more on each side (`memmove` is 13% of the gateway's profile against 7%), and a piece passes from the download's thread through the loop to the writer's.
The p99 of gets varied between 6 and 93 ms with the machine's load on either interface, so it shows nothing. The first runs of `large` had 503s on both, for keys with a TTL after the cluster's restart.

**The roofline of 10 µs per get is missed by three times.** Of 31 µs, the control nodes take 13, for rounds and request counts. The gateway's 17 have no peak:

| part of the gateway's profile | % |
|---|--:|
| parsing the frame's header | 7 |
| the token | 6 |
| admission and the handler | 13 |
| the cache, and starting the lookup | 6 |
| the head and the body, including misses of the cache | 11 |
| encoding and queueing the response | 14 |
| the stream's reader and writer, with their system calls | 7 |
| messages of the read rounds | 16 |
| switching coroutines | about 4 |

A get already gave up its task during the lookup ([suspended-gets.md](suspended-gets.md)), and both halves run on the runner's spare coroutine. Removing that would gain the last row.
It needs every wait in authentication, admission and the fetch to have a form that does not wait, which is a second path, so it was not built.

| step | gain |
|---|---|
| The client yields before each write, and the fields of a short header are not counted | gateway 22.2, 19.0, 17.9 before, and 20.4, 18.1, 17.4 after, which is within the warm-up's trend. We expected the generator to gain, and it did not. |
| The head's receipt ids reuse their slice | one allocation per get, by a test; not timed |
| The client grants more credit only after 512 KiB of a response, not at its first read | one frame less for most chunked responses. On `large` without TTLs, gateway 248, 248, 234, 243 before, and 253, 222, 232, 241 after, so no clear gain; HTTP took 210, 216, 197. Steal time was 10% in the first pair and 2 to 3% later. |

Next: let a detached download write its own chunks with `writev` while the writer is idle, and record `default.pgo` again, which has none of this code.

## Mistakes

- The writer's last write was empty, which panicked. The unit tests had run only with the race detector, whose system call accepts an empty slice.
- A put that declared 10 bytes and sent 103 stored the first 10, because the handler stops reading at the declared length. The bytes that reach the length are now withheld unless their frame is the last.
- Each 503 `unavailable` drained the stream, as it closes an HTTP connection. So one tenant's lost body made all others reconnect. Now that needs 5 s without any success.
  It then follows any server error, because a caller's short timeout hides that the gateway is cut off.
- Requests waited for each new upgrade after a refusal. Behind a proxy that lets upgrades hang, that would have stalled them for 3 s of every 13.

## Faults

`TestRandomFaults/stream` and `TestStreamedOperationsKeepTheirGuarantees` passed before any tuning. Under `bench --multiplex` with large values, two gateways of 33871786 were replaced
one at a time, and one was restarted again: no request failed, and each stop took 1 to 3 s.

## On a quiet machine

33871786 and 7ee3f078 ran alternately three times on 32 cores, with the servers on 8, at fixed rates for 8 s, each with its own generator. `small` had 300,000 keys and `mixed` 60,000, so nearly every get was cached.
7ee3f078 also has load control, the records of request counts, compact heads and a new build profile. The virtual CPUs waited 0.2 to 4.7 s per run for the host. The generators' CPU time was not recorded.

| | operations per CPU-second: 33871786 | 7ee3f078 | get p99, ms: 33871786 | 7ee3f078 |
|---|--:|--:|--:|--:|
| `mixed`, HTTP, 30,000/s | 9,481 (7,549-9,545) | 9,409 (8,901-9,459) | 4.6 (4.2-6.0) | 4.2 (4.2-4.4) |
| `small`, HTTP, 60,000/s | 17,246 (16,106-17,820) | 16,977 (16,329-17,396) | 5.4 (4.9-6.6) | 4.8 (4.5-5.1) |
| `small`, `--multiplex`, 60,000/s | 13,599 (13,269-14,133) | 20,496 (20,339-21,623) | 21.0 (18.9-23.4) | 6.0 (5.7-6.7) |

Streams do 1.5 times the operations of the old batches, and 1.2 times those of HTTP; the target is 3 times. Over HTTP nothing has been gained.
The gateway falls from 35 to 24 µs per operation, but the control nodes stay at 19 to 21, so they are now 40% of the cost, and streams do not touch them. The p99 of puts is 37 to 39 ms, as before.
