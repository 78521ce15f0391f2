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

**Failures.** The second choice differs between the tenants of one gateway, so its load spreads over all others, and each tenant warms one further cache.
With rotation, a silent gateway stalled a fraction of each client's requests whenever its avoidance ended. With affinity it would stall all of them, so one request probes it.

**Limits.**
- A rate limit applies on each gateway, so affinity would lower what a tenant gets. Such a tenant has no preference.
- A range widens up to 16 s after a burst starts. Until then only a gateway's 503 moves the tenant.
- Clients with different endpoint lists share less. A client's first request goes to any gateway.
- nginx without modules cannot remember a response header, so only HAProxy follows the ranges. It learns nothing from the operations inside a batch.
