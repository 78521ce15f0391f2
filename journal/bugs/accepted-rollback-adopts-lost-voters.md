# An accepted rollback waited for voters of the discarded history

`accepted_rollback_adopts_lost_voters`. Found by an independent model tester of the operating procedures.

## Symptom

A control node was added after the backup of the other control disks. After their restore and `accept-rollback`, all keys got 503 although every node ran. If a group had been added too, no command ended that.

## Cause

The root leader adopted the membership with the highest log index, which was that of the added node. It could never have a leader, and neither could the added group, whose other voters were empty. A route repair needs every group.

## Fix

- For a restored group, a membership with a leader wins over a newer one of which no majority remains.
- A group that the root group has forgotten, and that has no leader, first drops its empty voters with the override of `declare-lost`. It is then adopted with its keys, and gets new voters.

The added node also [harmed the restored voters](restored-voter-deletes-replicas.md).

## Rejected

Discarding the forgotten group: it may have the only heads of a range.

## Cost

None.

## Tests

`TestRestoredGroupIsAdoptedDespiteAVoterOfTheDiscardedHistory` and `TestForgottenGroupContinuesFromItsOnlyVoterWithState`.
