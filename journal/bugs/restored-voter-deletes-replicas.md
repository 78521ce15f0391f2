# A node without a backup disabled the restored voters

`restored_voter_deletes_replicas`. Found by an independent model tester of the fixes of the recovery commands.

## Symptom

A control node had replaced a voter after the backup. When it was started beside the restored nodes, as the manual says, that voter deleted its replicas and stayed `recovering`. With two such voters, or if the added node became a leader, all keys got 503.

## Cause

The added node still has the discarded history. Its map had the higher epoch, its membership the higher index, and its log the higher term, so the restored nodes believed all three.

## Fix

- A node leaves a group only by a map in which its own process is registered.
- A replica that only a peer reports as removed asks again every 5 s, while the map has it as a voter. Without this, 4 of 10 runs still ended `recovering`.
- A voter ignores a candidate from outside its membership until it has been without a leader for 3 s. Without this, 2 of 9 runs ended halted or without a root leader.

## Rejected

Never voting for such a candidate: a voter that has missed a change needs one of the new voters as its leader.

## Cost

A restarted node keeps a replica that has left its group until the root group has registered that start. An election that needs a voter which has missed a whole change of the voters can take 3 s longer.
Longer outages needed [a condition on the vote](added-node-halts-restored-group.md).

## Tests

`TestOnlyAMapThatKnowsThisProcessRemovesAReplica`, `TestRestoredVoterRejoinsAfterTheReportOfADiscardedRemoval` and `TestVoterOfADiscardedHistoryDoesNotLeadRestoredVoters`.
