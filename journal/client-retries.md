# What the Go client may say about a failed write

A caller that is told "this did not happen" may write something else, so that answer has to be certain. Everything here
was reasoned and has a test in `client/client_test.go`; nothing was timed.

- **Report the last attempt's error.** Wrong: a 503 after a 504 says nothing about the first attempt. Once any attempt may
  have applied, every later error becomes `ErrOutcomeUnknown` and matches no other sentinel. The exception is 412, which is
  the result that the cluster recorded for the idempotency key.
- **Treat a dial error as "not sent".** Wrong with `net/http`, which itself repeats a request that has an `Idempotency-Key`
  when a reused connection breaks, and reports only the second try. The client counts connections with `httptrace` instead.
- **Trust every 503 and 404.** A proxy can send either. Only a 503 with a gateway's error code is a refusal, and only a
  gateway's 404 is absence.
- **A fixed timeout per attempt.** Too short for 25 MiB on a slow link, or too long for a paused gateway. The timer restarts
  with each read or write of the body.
- **Keys in the path.** Go does not rewrite `..`, but proxies do, so the key always travels in the query.

`net/http` was chosen over fasthttp for contexts, proxies and TLS as Go users expect them. The load generator does not use this client.
