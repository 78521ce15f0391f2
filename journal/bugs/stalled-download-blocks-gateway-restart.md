# `stalled_download_blocks_gateway_restart` (open)

- **Found by:** An independent model tester.
- **Symptom:** After SIGTERM, a client that has stopped reading keeps a gateway from exiting for up to 10 minutes, while it refuses connections.
- **Cause:** The stop waits for every transfer, and the [stall timeout](steady-download-reset.md) grows with what the client may have buffered.
- **Failed attempt:** A stopping gateway ended connections whose output had not been acknowledged further for 45 s, and then exited after 46 s. An independent model tester showed with `stop_ends_steady_download` that this truncated 6 and 9 of 12 downloads that were read steadily at 5 KiB/s. It was undone, because a failed request is worse than a late restart.
- **Why no timeout fits:** A large receive buffer reopens its window only after hundreds of KiB are read. Until then, a slow reader and a stopped one send the same packets. A proxy's buffers also hide a reader, so the window's size is no bound. Nor can a successor start meanwhile, because one identity has one process.
- **Rejected:** Passing the socket and the remaining bytes to a child process. systemd and container runtimes end the child with its parent, which truncates steady downloads again.
- **Partial fix:** The exit stays late, but is no longer an outage. If requests remain 10 s after the gateway began to refuse connections, it listens again until they have ended, with `/readyz` failing.
  It opens a new listener, because undoing `SO_BINDTOIFINDEX` needs a privilege (tried as an ordinary user). It does so once, since a steady supply of slow clients would otherwise keep it running.
- **Cost:** A slow transfer that begins in that time delays the exit further, and connections are refused while it does. A gateway with other credentials cannot take over the port meanwhile.
- **Tests:** `TestGatewayServesWhileASlowRequestDelaysItsStop`, `stopping_gateway_refuses_for_minutes` and `stop_ends_steady_download` pass. The script, which expects an exit, fails.
- **Also rejected (reasoned):** Leaving the remaining bytes to the kernel. A send buffer of 25 MiB needs a privilege, and Linux resets a closed socket whose peer's window stays shut for a few minutes. The script and `stop_ends_steady_download` thus ask for opposite answers to the same packets, unless a process outlives the gateway.
