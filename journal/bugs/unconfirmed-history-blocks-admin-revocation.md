# `unconfirmed_history_blocks_admin_revocation`

- **Found by:** An independent model tester of [the fix that caused it](newest-disks-leave-old-tenants.md).
- **Symptom:** All control nodes restarted while no storage node ran. The revocation of an admin token got 503, while that token could change settings and remove nodes.
  On restored disks, 100 changes of settings also overtook the epoch of the newest disks, and the storage nodes stayed `recovering` after those had returned (`settings_on_restored_disks_overtake_epoch`).
- **Cause:** Only changes of tenants and tokens waited for storage nodes to confirm the history.
- **Failed attempt:** Allowing the revocation. On disks that lacked one revocation of a tenant's token, it raised the directory to the version of the newest disks.
  After those had returned, the gateway served the revoked tenant token, and the status was healthy.
- **Fix:** A leader that may be restored refuses every command of an admin request, as if the root group had no majority. So the revocation still waits, but so does the token.
  The exceptions are `accept-rollback`, without which the history may never be confirmed, and pausing collection or starting maintenance, which an operator may do before starting the storage nodes.
  Those two count only if they change something: an independent model tester overtook the epoch by repeating them (`maintenance_on_restored_disks_overtakes_epoch`).
- **How the refusal ends:** Most storage nodes that are up confirm the history; new, empty ones suffice if all others are lost. A cluster before its first placement is not affected.
- **What the token can still do** (`unconfirmed_history_admits_irrevocable_token`, open, because the operator needs these commands in that state): read the admin API, and run those exceptions, `declare-lost`, `confirm-time`, `reconcile` and `range move --accept-loss`. Repeating the recovery commands still raises the epoch.
- **Cost:** After a restart of all control nodes, changes of settings, nodes and groups get 503 until storage nodes run.
- **Test:** `TestUnconfirmedHistoryAllowsOnlyRecoveryUntilAStorageNodeStarts`, and the three scripts. `TestPurgeWaitsForConfirmedHistory` changed a setting in that state; it now does so before the restart, and still fails without the check that it covers.

## The remaining commands need a signature

`unconfirmed_history_admits_irrevocable_token` is closed by one rule: a token that cannot be revoked changes nothing by itself. Recovery commands need the authority's signature then, and all other routes are refused, also those that propose nothing.

- The rule covers a contradicted history too. Restored disks know revoked tokens, and `accept-rollback` is the most destructive command.
- The client signs only after 403 `signature_required`, in a query parameter. A field in every request would make `maintenance start` fail against 33871786, during the upgrade that needs it.
- An unsigned request first waits 3 heartbeats for the confirmation, so an ordinary restart needs no authority.
- An independent model tester found that a gateway of 33871786 refuses the parameter, which made `accept-rollback` impossible during the upgrade. Requests through such a gateway need none, as in that release.
- **Tests:** `TestUnconfirmedHistoryAllowsOnlyRecoveryUntilAStorageNodeStarts`, `TestRollbackOfTheRootGroupIsAcceptedOnlyWithASignature`.
