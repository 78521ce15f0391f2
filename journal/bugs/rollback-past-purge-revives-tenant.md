# A tenant that returned after its purge lost new puts

`rollback_past_purge_revives_tenant`. A lead from a model's review of the recovery commands, and then shown on real processes.

**Symptom.** The root group went back to before the purge of three tenants, one index group did not, and the operator accepted that. The tenants were listed as active. Their puts got 401,
or got 200 and were absent after the range of another tenant had moved.

**Cause.** The intact group kept its tombstones, and a range move copies all of them to its target.

**Fix.** In each generation, the root leader asks every index group for the tenants that it has purged, and deletes those again (`control/purged_tenants.go`). A second replica must confirm each, because one may be damaged.
`tenant restore` refuses such a tenant. It does not wait for a silent group, because the retention could end meanwhile; the leader then deletes the tenant once more.

**Rejected on paper.** Removing the tombstones: it needs a new log entry in every group, and the tenant would return with an arbitrary part of its keys.

**Cost.** Once a cluster has left generation 0, each root leader sends the tenant ids to one replica per group, and a restore takes up to 2 s longer while a group is silent.
A rollback undoes a purge only if it covers every index group. Until the group with the tombstone answers, usually for a second, the tenant is served.

**Test.** `TestTenantWhosePurgeTheRootGroupHasLostIsDeletedAgain`.
