# KB54: `kb54_killed_gateway_loses_request_counts` (open)

- **Found by:** the design of [metering](metering.md), as its limit.
- **Symptom:** A killed gateway loses up to 6 s of billing counts, and those of a whole outage if the root group has no leader. Tenants are billed too little, never too much. No key is affected.
- **Cause:** A gateway has no durable state, and replies before it has reported the request.

A fix is possible, and none was built:

| option | obstacle |
|---|---|
| Reply only after the root group has committed the count | Gets would stop while only the root group lacks a majority, against a promise, and each would wait for a commit. |
| Keep the counters in a mapped file, and report them at the next start | It covers a kill, but no power loss or lost machine. Gateways have no data directory, and moving counts into a report would need a crash-safe protocol, or they count twice. |
| Report more often | It shortens the window and leaves the fault. |
