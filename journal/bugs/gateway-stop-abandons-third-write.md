# A gateway's restart abandoned third writes

`gateway_stop_abandons_third_write` was found by an independent model tester (area: storage).

- **Symptom.** A value kept 2 copies under a healthy status, until the hourly audit.
- **Cause.** Only the gateway's memory knew of a write in flight.
- **Fix.** A stopping gateway waits up to 2 s for its writes, and sends a final heartbeat. If the root leader has none for the previous process, the registration records a gap in every placement group, in the same entry. So does a gateway's removal. `status --wait` also waits for the writes that were in flight at its start.
- **Rejected.** Tracking the groups with recent writes, because under load these are all groups. Replicating the final heartbeat, because a later process can serve puts unregistered while the root group has no leader.
- **Cost.** One reconciliation of the cluster, with a degraded status, after a gateway's crash or removal, or a restart that spans a change of the root leader. One map insertion per store request.
- **Test.** `TestGatewayThatEndsWithoutAFinalHeartbeatDegradesEveryGroup`, `TestHeartbeatShowsAThirdWriteUntilItsFailureIsReported`.
