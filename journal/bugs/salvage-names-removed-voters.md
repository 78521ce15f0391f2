# A salvage named removed nodes as the voters

`salvage_names_removed_voters`. Found by an independent model tester of the fix that takes a salvage's voters from the log.

## Symptom

All voters of a group had been replaced, and the logs of their successors were damaged. Every `install-salvage` was refused. The release before that fix recovered all keys.

## Cause

A new voter's store is the snapshot that it received as a learner, so it names the previous voters. The promotion was only in the damaged logs.

## Fix

If the newest map shows that one of these voters has left the group, the salvage takes the voters from that map. For the root group, that is the newer of the saved map and the salvaged one.

## Cost

None.

## Tests

`TestSalvageTakesNoVoterThatTheSavedMapHasReplaced`.
