# `stop_resets_pipelined_download`, `close_notify_resets_download`, `late_input_resets_download`, `slow_refused_upload_gets_reset` (fixed)

- **Found by:** an independent model tester of the core.
- **Symptom:** The last response of a connection ended with a reset, 200 to 300 KB short, after status 200. The triggers were SIGTERM while a client pipelined gets, and an HTTPS client that sent `Connection: close` and then a close_notify. No byte was wrong. An upload of 40 s above the quota got a broken pipe instead of its 403.
- **Cause:** The gateway closed the socket while the client was still sending. Linux then resets the connection and discards the send buffer. The rest of a refused upload was read for only 30 s.
- **Fix:** After the last response, the gateway discards input until the client has acknowledged all output (`SIOCOUTQ`). It reads the rest of a refused upload for as long as each KiB takes under 30 s.
  During a stop, it waits only 1 s for a client that reads nothing, and 30 s for a refused upload.
- **Failed attempts:** Discarding only the input that had arrived left both triggers for a response that fits the send buffer.
  A lingering close with a fixed limit of 5 s made the gateway's stop take 5.8 s instead of 0.2 s if a client neither read nor closed.
- **Cost** (not benchmarked): A connection that the gateway ends keeps a goroutine and a second descriptor for one more round trip.
- **Tests:** `TestLastResponseIsCompleteDespiteUnreadInput`, `TestLingerDeliversTheOutputDespiteLateInput`, `TestDrainHasNoTimeLimitWhileItProgresses`, and the four scripts.
