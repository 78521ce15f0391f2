# `nginx_ends_steady_download`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** Behind the example nginx, a download that was read steadily at 10 KiB/s ended after 4 MB. The example HAProxy did the same.
- **Cause:** A proxy's socket becomes writable only once about a third of its send buffer of 4 MiB is free, which took longer than the timeout of 60 s.
- **Fix:** Both configurations allow 10 minutes, like a gateway. A reader below about 2.3 KiB/s still times out.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A stalled client keeps its connections for longer. Operators must copy the configurations again.
- **Test:** The script, and a run of it with HAProxy in place of nginx. No Go test: it would take over a minute.
