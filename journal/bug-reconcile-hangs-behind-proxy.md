# `reconcile_hangs_behind_proxy` (open)

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** Behind either example proxy, `certkv reconcile` still waited after 90 s when its gateway was paused. No data is affected.
- **Cause:** [The client's probes](bug-reconcile-hangs.md) reach another gateway through the proxy, and count as progress.
- **Weighed, not built:** HAProxy's `on-marked-down shutdown-sessions` would also abort the transfers of a gateway that stops gracefully. Interim responses on the request's own connection would fix it, if both proxies forward them.
