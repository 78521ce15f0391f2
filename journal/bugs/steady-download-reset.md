# `steady_download_reset`

- **Found by:** An independent model tester.
- **Symptom:** A download that was read at 4 KiB/s was reset.
- **Cause:** `TCP_USER_TIMEOUT` of 15 s also runs while the peer's window is closed, which hides its reads.
- **Fix:** The timeout grows by the time to read the received bytes at 2 KiB/s, up to 10 minutes. A slower reader is still reset.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A stalled client keeps its request for longer.
- **Test:** `TestPeerWithAClosedWindowHasTimeToReadItsBuffer`.
