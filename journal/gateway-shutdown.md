# Stopping a gateway without failing a request

**Problem.** Rolling restarts gave 17 EOFs in 200,000 requests that were not retried.

**Causes.** HTTP/1.1 can tell a client to leave only in a response, so closing an idle connection races with its next request.

1. The gateway closed idle connections 200 ms after SIGTERM, and with HTTPS at once, while a client's pool was still in use.
2. `certkv bench` did not notice that an idle connection had been closed, and sent a request on it seconds later.
3. Closing the listener reset the connections in its accept queue (found by reading; a test shows it).
4. `/readyz` stayed 200 until the listener closed, so a load balancer learned of the stop from failed requests.

**Measurement.** Two gateways of a local cluster restart in turn, with a pause of 2 s, under 1,500 requests/s for 70 s (105,000 requests),
without a load balancer or a shutdown delay. The cores were overloaded, which makes the pool of connections large. One run each.

| gateway | generator | restarts | failed requests |
|---|---|---|---|
| old | old | 23 | 277 |
| old | probes a connection that was idle for 0.5 s | 23 | 5 |
| new | probes | 16 | 0 |
| new, HTTPS, under systemd | probes | 15 | 0 |

At 3,000 requests/s, the new gateway with the old generator still had errors: no server can protect a client that ignores a FIN.

| option | verdict |
|---|---|
| Wait a fixed time for idle connections | Every stop would take that long. |
| Wait until no response was sent for 1 s, for 8 s at most | Chosen. A gateway without connections stops at once. |
| `Connection: close` while still accepting | Not built: every request would cost a connection, and a TLS handshake, for the whole delay. |
| Drop SYNs with a socket filter before the listener closes | Built and removed. It passed as root, but under the example unit the kernel refused the filter, and the gateway exited with status 1. The gateway now only waits for an empty queue, which leaves the handshakes in flight exposed. |
| Hand the sockets to the next process | Not built. It would also cover a single gateway, but needs a supervisor that holds them, and cannot pass TLS state. |
