# `stalled_download_blocks_gateway_restart` (open)

- **Found by:** An independent model tester.
- **Symptom:** After SIGTERM, a client that has stopped reading keeps a gateway from exiting for up to 10 minutes, while it refuses connections.
- **Cause:** The stop waits for every transfer, and the [stall timeout](bug-steady-download-reset.md) grows with what the client may have buffered.
- **Failed attempt:** A stopping gateway ended connections whose output had not been acknowledged further for 45 s, and then exited after 46 s. An independent model tester showed with `stop_ends_steady_download` that this truncated 6 and 9 of 12 downloads that were read steadily at 5 KiB/s. It was undone, because a failed request is worse than a late restart.
- **Why no timeout fits:** A large receive buffer reopens its window only after hundreds of KiB are read. Until then, a slow reader and a stopped one send the same packets. A proxy's buffers also hide a reader, so the window's size is no bound. Nor can a successor start meanwhile, because one identity has one process.
- **Tests:** The script, which is expected to fail, and `stop_ends_steady_download`, which passes.
