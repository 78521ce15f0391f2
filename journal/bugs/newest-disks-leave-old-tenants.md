# Tenant changes on restored disks outlived the return of the newest ones

`newest_disks_leave_gateway_on_old_tenants` and `newest_disks_leave_nodes_on_old_map`. Found by an independent model tester of [the witnesses of tenant changes](rollback-revives-revoked-token.md), which caused the second.

**Symptom.** Control nodes started on old disks, and accepted tenant requests before the storage nodes had started. After the newest disks had returned, the gateway accepted a revoked token and refused a valid one.
After 100 such requests, storage nodes kept the discarded map, and stayed `recovering`.

A tenant that was created in that time also took the serial number of one that the lost history had purged, and was deleted after `accept-rollback` (`tenant_created_during_rollback_is_deleted`).

**Cause.** Followers compare versions of the directory, and epochs, only by number. The discarded history had overtaken the true one.

**Fix.** While the history is unconfirmed, a leader whose process was never verified changes no tenant, token or quota flag. A verified one waits up to 2 s for the confirmation or a mismatch, and then continues,
so an election without storage nodes blocks no revocation. Before the first placement, a change raises no epoch.

**Cost.** After a restart of all control nodes, tenant changes and revocations get 503 until storage nodes confirm the history; tenants are not served then either, and [most other admin changes now wait too](unconfirmed-history-blocks-admin-revocation.md). After a root election, the first change waits about a second.

**Remaining,** by reading. Many recovery commands on old disks, or maintenance for many nodes in turn, still overtake the epoch. Tenants that are created after a second `control init` reached a gateway that started meanwhile, until [a later fix](second-init-leaves-old-tenants.md).
Restarting the affected nodes ends both.

**Test.** `TestTenantChangeNeedsAConfirmedHistoryOrAVerifiedLeader`. `TestPurgeWaitsForConfirmedHistory` restored its tenant in that state; it now requires that the tenant is still found, which it is not once its purge has started.
