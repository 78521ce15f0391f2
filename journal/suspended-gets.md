# Gets that wait without a task

**Problem.** On `small` at 60,000/s the gateway took 34 µs per operation, 20 of them outside the kernel; a batched get took 18.5. Every function between the loop
and the lookup had about 0.3 µs of its own, the price of one cache miss: each waiting get had a stack and a pair of fasthttp messages, and all of it had
left the CPU's cache when its lookup returned.

**Options.**

- *A queue and a task pool per thread* (not built). Pinning the whole gateway to one core is its bound, and gave 23.0 against 25.7 µs per batched get and 46.4 against 47.2 per single get.
- *A continuation for the lookup* (chosen). The handler takes what the response needs from the header and suspends the exchange. The lookup starts a new task, in which
  retries and fetches wait as before. Tasks that end without waiting share one coroutine per thread, and one set of messages.
