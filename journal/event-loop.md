# One request path on an event loop

**Problem.** The gateway had two execution models. A dispatcher started gets and small puts through callbacks, and a blocking fasthttp handler then adopted the
half-finished work. A get was parsed, authenticated and admitted twice, Workers KV puts never took the cheap path, and each part had a timeout of its own: one get was
answered after 11.9 s, and one of 3 s was recorded as 4 ms. [http-dispatch.md](http-dispatch.md) has the reasons for that design.

| option | outcome |
|---|---|
| Callbacks only, with a stage number in each request | Not built. Every retry loop, the multipart reader and the bulk decoder would become state machines, and partial requests would still need `ServeConn`. |
| Goroutines, with `GOMAXPROCS` following the load | Not built. With few threads, large transfers and the collector doubled get p99 in the prototype. |
| A coroutine (`iter.Pull`) per request, resumed from the loop's queue | Chosen. The handlers stay sequential, a wait or wakeup does not involve the Go scheduler, and a task that must block moves to a goroutine until its next wait. |

The prefetches, early fetches, early puts, sessions and the round pacer are gone, as is the cache of encoded bulk values. fasthttp still parses and encodes,
but keep-alive, `100-continue` and the draining of unread bodies are now ours (`httpserver`), because its server cannot give up a connection between requests.

The deadline is now one expression: 9 s after the arrival of the last byte that was read. The bookkeeping of which waits to give back after an upload went with it.
