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

## Resets under load

**Problem.** Two rolling restarts of 50 gateways at 320,000 requests/s each reset about 5,800 requests, mostly in seconds with a high p99. Restarting 10 gateways alone reset none.
The script was not the cause, since it waits for the exit without a timeout; and no gateway logged its connection limit. The old runs had no kernel counters, so the share of each cause below is unknown.

1. **A stall counted as quiet.** While a control node fails over, nothing is answered, so the gateway closed its idle connections. That is just when clients run out of recently used connections and turn to those.
2. **An idle connection could have a request that the dispatcher had not polled yet.** Closing it sends a reset (`TCPAbortOnClose`).
3. **Handshakes in flight.** The connections of a stopping gateway all move to the next one, which the script stopped 3 s later. One gateway had 1,336 handshakes in flight at its SIGTERM.
   The first guess was an overflowing accept queue, because the failed requests had waited 2 s. `ListenOverflows` stayed 0 in the reproductions, which did not show that wait either.

Now a request in progress counts as activity, and a connection with unread input is served. The listener stays open until the drain ends, but is bound to a network interface that does not exist
(`SO_BINDTOIFINDEX`): the kernel refuses new connections at once, and completes the handshakes that it has begun. Unlike the socket filter, that is documented to need no privilege; it was run only as root, and a refusal of the option is ignored.

| gateways restart while all control nodes pause for 1.3 to 1.5 s at times | resets before | after |
|---|--:|--:|
| One machine, 4 gateways, 200,000 requests per run | 55, 82, 46 | 0, 0 |
| The same without the pauses | 0 | not run |
| Separate machines, 10 gateways, 2.3 million requests | 48 | 0 |

The three changes were not measured apart; each has a test. A request that crosses the gateway's FIN on the wire can still fail, and only a client's retry covers that.
A gateway with an open connection now takes at least 1 s to stop.
