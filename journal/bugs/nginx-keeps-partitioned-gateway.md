# `nginx_keeps_partitioned_gateway`

- **Found by:** An independent model tester of the clients.
- **Symptom:** Every retry reached a gateway that was cut off.
- **Cause:** nginx selects a gateway per connection, and reused the connection.
- **Fix:** A gateway closes it after 503 `unavailable` or `body_unavailable`.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A new connection after each such response.
- **Test:** `TestUnavailableGatewayMakesItsClientReconnect`.
