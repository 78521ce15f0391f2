# `slow_upload_times_out`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** Chunked and HTTPS uploads at 1 KiB/s got `upload_timeout`.
- **Cause:** Progress was counted above layers that return nothing for many reads.
- **Fix:** The socket's bytes renew the deadline too.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A stall inside a TLS record is noticed up to one timeout later.
- **Test:** `TestSteadyUploadMayTakeLongForOneTLSRecord`, `TestSteadyUploadMayTakeLongForOneChunk`.
