# Gateway affinity

**Problem.** Every gateway served every tenant. So 60 caches held the same hot values, and each round of lookups reached all cells with about one lookup
per message ([cells.md](cells.md)).

**Decision.** A gateway answers with a range of 65,536 positions, which a client maps onto its own sorted endpoint list. The root leader already merges all
request reports every 5 s. From them it gives each cell a range in proportion to its traffic, and answers the reports with that layout; nothing is replicated.
A tenant gets the smallest aligned half, quarter, … of its cell's range that is 16 times its share of the traffic. With half of a mean cell's traffic, or keys in two cells, it gets all gateways.

| option, reasoned only | outcome |
|---|---|
| name the preferred gateways | The cluster does not know their public URLs, so a client would first have to ask each endpoint for its name. |
| hash the token in the client | It knows neither the cell nor the tenant's total rate, and a tenant has several tokens. |
| each gateway judges a tenant's rate by itself | Gateways disagree, and none sees that one cell is busier than another. |
| equal ranges for all cells | With Zipf 1, one tenant is 9% of the traffic, and a mean cell 20%. |
| ranges exactly in proportion to each tenant's rate | Any change shifts all later tenants, and a burst hits a gateway that is already fully planned. |
| forward requests between gateways | A further hop, and a dependency between gateways. |

**Balance**, computed by `TestGatewaysGetEvenLoadsMostlyOfOneCell` for 40,000 tenants, 5 cells and 60 gateways:

| Zipf exponent of tenants | busiest gateway over the mean | requests for the gateway's main cell |
|--:|--:|--:|
| 0 | 1.11 | 100% |
| 0.7 | 1.16 | 98% |
| 1 | 1.12 | 98% |
| 1.3 | 1.14 | 68%; two tenants use all gateways |

**Measurement.** `spread` with 2,000 tenants, 100,000 keys and gateway caches of 32 MiB, on 6 cores, alternately. Operations per CPU-second, with the
[leaders' value caches](small-value-copies.md) holding every value, so that a gateway's hit saves little:

| control nodes, gateways, rate | without affinity | with | gateway hits | get p99 without and with, ms |
|---|---|---|---|---|
| 30, 5, 20,000/s | 3,728, 3,970, 3,893 | 4,382, 4,596, 4,361 | 17% to 45% | 88, 82, 54; 33, 20, 20 |
| 30, 5, 12,000/s | 2,718, 2,801, 2,856 | 2,938, 2,705, 2,640 | 17% to 37% | 27, 22, 15; 17, 21, 11 |
| 12, 2, 10,000/s | 4,514, 4,236, 4,611 | 4,784, 4,179, 4,742 | 17% to 27% | 7, 8, 7; 8, 11, 7 |

Affinity saves messages only in batches, and a gateway below 3,000 requests/s forms none. With 30 control nodes, no run met the limits on these cores.

**Failures.** The second choice differs between the tenants of one gateway, so its load spreads over all others, and each tenant warms one further cache.
With rotation, a silent gateway stalled a fraction of each client's requests whenever its avoidance ended. With affinity it would stall all of them, so one request probes it.

**Limits.**
- A rate limit applies on each gateway, so affinity would lower what a tenant gets. Such a tenant has no preference.
- A range widens up to 16 s after a burst starts. Until then only a gateway's 503 moves the tenant.
- Clients with different endpoint lists share less. A client's first request goes to any gateway.
- nginx without modules cannot remember a response header, so only HAProxy follows the ranges. It learns nothing from the operations inside a batch.
