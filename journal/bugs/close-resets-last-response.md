# `stop_resets_pipelined_download`, `close_notify_resets_download`, `late_input_resets_download` (open)

- **Found by:** an independent model tester of the core.
- **Symptom:** The last response of a connection ended with a reset, 200 to 300 KB short, after status 200. The triggers were SIGTERM while a client pipelined gets, and an HTTPS client that sent `Connection: close` and then a close_notify. No byte was wrong.
- **Cause:** The gateway closed the socket with unread input. Linux then resets the connection and discards the send buffer.
- **Fix:** After the last response, also that of a batch or a 503, the gateway discards the input that has arrived. It waits for nothing.
- **Still open:** `late_input_resets_download`. Input that arrives after the close resets the connection too. So both triggers remain for a response that fits the send buffer, if the client reads it slowly.
- **Failed attempts:** A lingering close, which discarded input until the client had acknowledged the output (`SIOCOUTQ`) or for 5 s, also completed responses of 200 and 300 KiB. But a client that neither read nor closed then kept its connection for those 5 s, and the gateway's stop took 5.8 s instead of 0.2 s.
- **Cost** (not benchmarked): One `ioctl` call per connection that the gateway ends after a response.
- **Tests:** `TestLastResponseIsCompleteDespiteUnreadInput`, and the three scripts.
