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
