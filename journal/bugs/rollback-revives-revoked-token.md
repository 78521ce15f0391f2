# A short rollback undid changes of tenants and tokens

`rollback_revives_revoked_token`. Found by a model's reading of [the witnesses' limits](kb4-rollback-with-gateway-restart.md), and then shown on real processes.

**Symptom.** All control disks went back by a moment, and lost a revocation and a new tenant. The revoked token worked again under a healthy status.

**Cause.** Nodes detect a rollback of the root group by its epoch, and these changes raised none.

**Fix.** The entry of such a change also raises the epoch, so every node's history point covers it, and storage nodes save that point as with any map.
The reply waits until 2 of 3 witnesses have saved it (`control/tenant_witnesses.go`). An empty `UpdateSettings` raises the epoch, so the log's format is unchanged.

**Rejected.**

- The root group's log position in `COMMITS`, on paper: it needs a second way to record and to accept a mismatch.
- `AdvanceEpoch`, on paper: its fences make slow puts store their bodies again.
- Confirming a new leader's history only after 2 of those witnesses have reported. It was built and passed, but all storage nodes save the point within milliseconds,
  so it closed almost nothing, and two silent nodes delayed each confirmation.

**Cost.** A change sends every node a small map delta, and each storage node syncs one sector; concurrent changes share both. Creating tenants was no slower on 6 storage nodes of one busy machine, and was not measured at full size.
While two witnesses hang and are not yet suspect, each change takes 2 s longer.

Each change also uses one of the 2^22 epochs of a generation. Crossing into the next one is harmless (`TestEpochsOfTenantChangesCrossIntoTheNextGenerationWithoutEffect`).

**Tests.** `TestStorageNodesSaveALaterEpochAfterEachTenantChange` and `TestTenantChangeIsAcknowledgedAfterSlowWitnessesAnswer`.
