# `stalled_download_blocks_gateway_restart`

- **Found by:** An independent model tester.
- **Symptom:** After SIGTERM, a client that had stopped reading kept a gateway from exiting for 10 minutes, while it refused connections.
- **Cause:** The stop waits for every transfer, and the [stall timeout](bug-steady-download-reset.md) grows with what the client may have buffered.
- **Fix:** A stopping gateway ends a connection whose pending output has not been acknowledged further for 45 s. It checks that itself, because the kernel applies a lowered `TCP_USER_TIMEOUT` only at its next window probe.
- **Failed attempts:** None. A closer estimate of the buffer was rejected: an automatically tuned one holds megabytes, which still gives 10 minutes.
- **Cost** (not benchmarked): At a stop, a client that needs over 45 s to reopen its window (below 3 KiB/s with the default buffer) must resume its download.
- **Test:** `TestShutdownAbortsAStalledDownload`, `TestAbortStalledKeepsIdleAndProgressingConnections`.
