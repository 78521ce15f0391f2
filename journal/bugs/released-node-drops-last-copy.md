# A released node dropped the last copy after an index group lost entries

`released_node_drops_last_copy`. Found by the simulation (I13), with seed 143 on an intermediate commit. 77eb4b2 has the bug too.

## Symptom

After `declare-lost`, once collection resumed, a draining storage node deleted the last copy of a body that a surviving head needed.

## Cause

A key got a new head, and the members collected the old body. Their reports released the draining node, whose drop was delayed. The index group then lost the new head, so the reports no longer covered every head, but the release stood.

A storage node reports the copies that the map does not assign to it, and becomes a previous member again. It took that inventory only when the root group's history restarted, and here the root group had lost nothing.

## Fix

The node also takes the inventory in each new generation, which every recorded loss starts. No message, format or state machine changes.

## Rejected

Using the groups' `HistoryStartEpoch`: the creation of a group sets it too, so ordinary growth would undo releases.

## Cost

After a loss, or a restore that raises the generation, a storage node lists its unassigned placement groups once before it deletes or reports done. A pending drop waits for another pass of the members. If the placement group has a missing body, that lasts until its key is overwritten or deleted.

The check before a removal had [the same gap](released-node-removed-with-last-copy.md).

## Test

`TestReleasedNodeKeepsTheLastCopyAfterAnIndexGroupLosesEntries`.
