# KB53: a tenant exceeds its quota (`kb53_bulk_put_exceeds_quota`)

- **Found by:** the design of [quotas](../quotas.md), as its bound.
- **Symptom:** Each gateway accepted 1% of the quota unmeasured, so 60 gateways allowed 60% (calculated). One bulk put stored 10 MB under a quota of 1 MiB.
- **Cause:** The allowance ignored the number of gateways, and a bulk put was admitted whole while the usage was below the quota.
- **Fix:** The gateways in the map divide the 1%.
- **What remains:** The puts in progress, of which a bulk put can be 100 MiB, and 1% per gateway while an index group does not answer. Dividing that allowance too would end puts to the other groups sooner.
- **Failed attempt:** A bulk put was refused if it alone exceeded the quota. The script passed, but a tenant with no usage got 403, against the promises that a bulk put is one put and that no put below the quota is refused. Three other reproductions relied on that, so it was undone.
- **Rejected** by reasoning: Refusing a bulk put that exceeds the remaining quota. It would refuse a tenant at 60% that writes its keys again, unless each of 10,000 keys is looked up first, and no put below the quota may get 403.
- **The bulk put is as promised.** Three promises of 77eb4b2 leave one answer to a bulk put from a tenant below its quota. "No put below the quota gets 403" excludes a refusal.
  The bound on the overshoot is "1% plus the puts in progress", and there "a bulk put counts as one". After a bulk write's 4xx nothing has changed, which excludes storing a part and refusing the rest;
  a part with 504 would make the SDKs repeat a request that can never succeed. The script's limit of twice the quota was no promise, and a single put of 25 MiB exceeds it too. The script now checks the promised results: the first request is stored whole, and the next gets 403 without effect.
- **Cost:** With N gateways, N times as many measurements per byte. Concurrent puts share one, and tenants without a quota make none.
- **Test:** `TestGatewaysShareOneHundredthOfTheQuota`.
