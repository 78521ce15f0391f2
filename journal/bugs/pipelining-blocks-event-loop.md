# `pipelining_blocks_event_loop`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** One pipelining connection without a token delayed all others for 20 s.
- **Cause:** Its job never ended, and the loop polled only with an empty queue. Draining, TLS handshakes and a blocked log could hold the loop too.
- **Fix:** A pipelined request, and every 16th read, waits for the next poll. In every role, a watchdog replaces a stalled runner, requeues its jobs and forces an overdue poll. Handshakes run off the loop on half of the cores. A log write waits at most 100 ms.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A poll per pipelined request, an atomic operation per job, and a timer while the loop is busy. A blocked log drops records beyond 1 MiB.
- **Test:** `TestPipeliningConnectionDelaysAnotherByFewRequests`, and `watchdog_test.go`, `read_yield_test.go`, `handshake_limit_test.go` and `logwriter`. In the script, the slowest request took 0.09 s.
