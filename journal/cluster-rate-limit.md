# A rate limit for all gateways together

**Problem.** A tenant's rate limit applies on each gateway. So its effect depends on the number of gateways, and a limited tenant has to use all of them to get it, which turns its affinity off.
Existing limits keep that meaning. A flag gives the same number the other scope, so clients that read `requests_per_second` need no change.

| option | why not; none was built |
|---|---|
| Divide the limit by the gateways of the tenant's affinity range | A client without affinity gets a multiple of it, and a failover refuses a tenant that is below it. |
| One gateway owns each tenant's bucket | Gateways do not call each other, and each request would wait for a round trip. |
| Use the request counts of metering | Each tenant is reported every 5.5 s, and those reports are committed. |
| A gateway starts with no share, and asks for one | A tenant below its limit would be refused whenever its traffic moves, and during an outage of the root group. |

**Chosen:** the root leader keeps each tenant's bucket in memory. A gateway reports what it has admitted and refused every 250 ms, and only for such tenants while they are in use. While the bucket is over half full, every gateway
may use all of it. Below that, they get shares in proportion to their demands. A gateway that has not heard of the others admits up to one second's requests, and keeps reporting until that debt is repaid.

In the model (`ledger_test.go`), 1, 3 and 10 gateways admit within 6% of limits of 3, 10 and 1,000 at 1.5 and 50 times that load. A tenant at 90% of its limit is never refused while its traffic moves between gateways, and
bursts on all ten every 3 s gain under 5%. Three real gateways pass `TestClusterWideRateLimitHoldsOnAllGatewaysTogether`.

- A limit of 1 admits 0.75 requests/s of an even 1.5, as any bucket of one token does.
- Without a root leader the limit applies on each gateway again. A new leader forgets debts.
- `x/time/rate` cannot be given a balance, so the bucket is our own, for both scopes.
