# `haproxy_pins_failing_gateway`

- **Found by:** An independent model tester of the clients.
- **Symptom:** Every retry reached the preferred gateway, which had no storage nodes.
- **Cause:** The affinity ignored the status of responses.
- **Fix:** 503 or 504 suspends the token's affinity for 10 to 20 s.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Fewer cache hits meanwhile.
- **Test:** `TestHAProxyLeavesAPreferredGatewayThatFails`.
