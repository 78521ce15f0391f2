# `kb7_copy_replaces_stopped_nodes` (KB7)

- **Found by:** An independent model tester of recovery.
- **Symptom:** The storage nodes of a started copy joined the original in three domains, acknowledged puts, and were deleted with the copy.
- **Cause:** Only a running original kept a second process out.
- **Fix:** A registration carries the epoch in the node's `HISTORY` file. The node saves it before each report, so an epoch below its last reported floor shows an old directory.
  So does one below that of its last heartbeat, which the root group records when the node stops answering.
  From feature level 2 on, old directories join at new addresses in one domain per 24 hours. A put needs two domains, so the loss of the copy is the loss of one domain's disks.
- **Rejected:** Refusing every such node, which would break the restore of one domain. Admitting the next domain once the first has caught up, which would admit the whole copy.
- **Remainder:** `kb7_current_copy_replaces_stopped_nodes`. A copy that was made after the originals stopped has the directories of a documented move to new machines.
  No rule can admit one and refuse the other. Empty directories are likewise a documented replacement. A snapshot of running nodes also passes if the epoch did not advance before they stopped, or if no root leader saw them stop, and they have not restarted since.
- **Cost:** A restore of two domains' storage nodes at new addresses needs empty directories, or the deletion of `HISTORY`.
- **Test:** `TestOldDirectoriesJoinAtNewAddressesInOneDomainAtATime`, `TestSnapshotsOfRunningNodesJoinInOneDomainAfterThoseStop`.

## Every new address counts

"No rule can admit one and refuse the other" assumed that a move needs no operator. From feature level 3 on, every new address of a storage node counts against the limit, whatever its directory, and `node allow-move` lifts it.

- A permission covers one move within 24 hours, so a forgotten one does not admit a later copy. A permitted move excludes no other domain.
- A refused node exits. If it kept trying, a copy would join one domain per day.
- When everything moves at once, the history cannot be confirmed before two domains have joined. So `allow-move` is a signed recovery command.
- An independent model tester found two faults in the first version. 100 repetitions on restored disks took 100 epochs and overtook the newest disks; a repetition now proposes nothing there.
  And a restored map refused running nodes that had moved since the backup; a contradicted history now has no limit.
- At first, the acceptance also permitted one move of every node. A copy then joined in three domains, and 30 of 30 acknowledged puts were lost with it (`copy_joins_after_accepted_rollback`).
  The acceptance now permits nothing. That alone made two of three moved nodes exit, because it overtook their registrations, which wait 1.75 s for the process at the recorded address.
  So it first waits up to 4 s until every storage node reports. A moved node that arrives later counts against the limit, and a refusal names `allow-move`.
- **Remainder:** A copy that starts before the acceptance, while the originals are stopped, joins in every domain. The map has no evidence of which addresses are right, so [the acceptance now asks the operator](copy-replaces-control-nodes.md).
- **Cost:** Nodes whose IP address changes at every start need a DNS name. `cluster up` never changes the addresses of an existing cluster.
- **Tests:** `TestStorageNodesMoveInOneDomainAtATimeUnlessAllowed`, `TestMovesAreUnlimitedOnlyUntilARollbackIsAccepted`, `TestAcceptanceOfARollbackWaitsForRunningStorageNodes`.
