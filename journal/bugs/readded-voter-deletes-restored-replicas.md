# The map of a discarded history replaced restored replicas

`readded_voter_deletes_restored_replicas`. Found by an independent model tester of the fixes of the recovery commands.

**Symptom.** After a backup, two control nodes were drained and took their groups back, under new replica ids. The backup was restored, and the spare node started on its own disk.
Both restored nodes deleted their replicas before `accept-rollback`, and every key got 503.

**Cause.** The spare's map had the higher epoch. [An earlier fix](restored-voter-deletes-replicas.md) let only a map that has this process remove a replica, but exempted a map that assigns another id.

**Fix.** Such a map replaces a replica only if its own log has its removal, or a rejoin quorum of the newest voters reports it.

**Rejected.** Always waiting for the registration. A node whose disk alone was rolled back to before its removal would keep the old replica, and after a restart of all nodes the root group would need the new one.

**Cost.** That node can keep its old replica for 5 s longer.

**Test.** `TestMapOfAnEarlierProcessReplacesAReplicaOnlyAfterItsConfirmedRemoval`, which also fails with the rejected rule.
