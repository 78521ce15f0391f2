# `nginx_replaces_refusal_by_502`

- **Found by:** An independent model tester of the clients.
- **Symptom:** 40% of refused puts of 1 MiB got 502.
- **Cause:** The stream proxy ended its session at the gateway's half-close.
- **Fix:** `proxy_half_close on`.
- **Failed attempts:** None.
- **Cost** (not benchmarked): It needs nginx 1.21.4.
- **Test:** `TestNginxPassesTheRefusalOfAnUpload`.
