# A route repair left a released range without a route

`restore_leaves_range_unrouted`. Found by an independent model tester of the index.

## Symptom

A restore began during a move, while an unrelated group had no majority. The moved range got 503 for as long as that outage lasted.

## Cause

The pending repair replaced the move's record, so the driver released the span and could not save its route. The repair itself needs every group.

## Fix

From feature level 2, the repair's record keeps a move that has no route yet. The repair first cancels that move or, after a release, activates the target and saves the route. The driver also checks its record between all chunks.

## Rejected

A check before the release leaves an interval. Refusing the restore during a move would break the promise that it cancels one.

## Cost

After a loss of entries, a repair waits up to 3 s for the two groups of that move.

## Tests

`TestIncompleteRepairRoutesTheSpanOfTheMoveThatItInterrupted` and `TestRepeatedRouteRepairKeepsTheMoveThatItInterrupted`.
