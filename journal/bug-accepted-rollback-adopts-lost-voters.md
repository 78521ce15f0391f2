# An accepted rollback waited for voters of the discarded history

`accepted_rollback_adopts_lost_voters`. Found by an independent model tester of the operating procedures.

## Symptom

A control node was added after the backup of the other control disks. After their restore and `accept-rollback`, all keys got 503 although every node ran. If a group had been added too, no command ended that.

## Cause

The root leader adopted the membership with the highest log index, which was that of the added node. It could never have a leader, and neither could the added group, whose other voters were empty. A route repair needs every group.

## Fix

- For a restored group, a membership with a leader wins over a newer one of which no majority remains.
- A group that the root group has forgotten, and that has no leader, first drops its empty voters with the override of `declare-lost`. It is then adopted with its keys, and gets new voters.
- The added node's newer map also made the voter that it had replaced delete its restored replicas, and stay `recovering`. A node now leaves a group only by a map in which its own process is registered.
- That voter could also learn of its removal from the added node, and stop rejoining (4 of 10 runs). While the map has it as a voter, it now asks its peers again every 5 s.

The added node can still win the restored voters' election before the acceptance. The group then halts with two histories, and the status asks for `declare-lost` of one side.

## Rejected

Discarding the forgotten group: it may have the only heads of a range.

## Cost

A restarted node keeps a replica that has left its group until the root group has registered that start.

## Tests

`TestRestoredGroupIsAdoptedDespiteAVoterOfTheDiscardedHistory`, `TestForgottenGroupContinuesFromItsOnlyVoterWithState`, `TestOnlyAMapThatKnowsThisProcessRemovesAReplica` and `TestRestoredVoterRejoinsAfterTheReportOfADiscardedRemoval`.
