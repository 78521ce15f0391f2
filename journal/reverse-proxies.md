# Reverse proxies

The usual nginx configuration stored `n//b` as `n/b`, refused large puts and weakened ETags. Those needed one directive each. Failover was harder.

| nginx option | result |
|---|---|
| the default `proxy_next_upstream` | A PUT whose connection broke reached the test server twice. The second attempt can apply again, or get a 503 that denies the first one's effect. |
| `proxy_next_upstream off` alone (not run) | No failover after a refused connection, and the free nginx has no health checks. |
| that, over a `stream` proxy that selects the gateway | No repeats. But restarting two gateways within 10 s failed 8,474 of 12,000 puts, because both were still marked as failed. |
| **the same, with each gateway also as a backup that is never marked** | 0 of 12,000 failed. It costs a hop over a Unix socket, which was not measured. |

HAProxy with `retry-on conn-failure` failed 0 of 12,000 in the same restart.
