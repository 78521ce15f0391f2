# `nginx_keeps_paused_gateway`

- **Found by:** An independent model tester of the clients.
- **Symptom:** Behind the example nginx, `certkv put` failed 10 s after one of two gateways was paused.
- **Cause:** nginx has no health check, and both attempts took one of its idle connections to that gateway, which lasted 60 s.
- **Fix:** Idle connections end after 3 s. A paused gateway does not complete their closing, so they still count, and `least_conn` prefers the others. The workers now share those counts.
- **Failed attempts:** None.
- **Cost** (not benchmarked): More connections are opened after a lull. Operators must copy the configuration again.
- **Test:** `TestNginxClosesAnIdleConnectionToAGateway`.
