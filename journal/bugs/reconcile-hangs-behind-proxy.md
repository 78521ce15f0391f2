# `reconcile_hangs_behind_proxy`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** Behind either example proxy, `certkv reconcile` still waited after 90 s when its gateway was paused. No data is affected.
- **Cause:** [The client's probes](reconcile-hangs.md) reach another gateway through the proxy, and counted as progress.
- **Fix:** On request, a gateway begins a wrapper response after 250 ms, sends a byte 4 times per second, and ends it with the real response (`encoding/progress`). From feature level 2 on, `/healthz` announces that, and probes then no longer count. Older clients get no wrapper, and older gateways are probed as before.
- **Rejected:** HAProxy's `on-marked-down shutdown-sessions`, which would also abort the transfers of a gateway that stops gracefully. Interim responses, which the example nginx does not support.
- **Cost:** A proxy logs status 200 for a long request that fails. A proxy that buffers whole responses and ignores `X-Accel-Buffering` makes the client give up after 15 s.
- **Tests:** `TestLongRequestBehindAProxyCountsOnlyItsOwnProgress`, `TestProgressPrecedesTheResponseOfLongWork`.
