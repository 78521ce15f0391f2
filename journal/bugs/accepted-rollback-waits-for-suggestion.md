# A planned move blocked the route repair of an accepted rollback

## Symptom

`accept_rollback_during_storage_drain` once failed with no put for 61 s. For 25 s after `accept-rollback` the root leader logged nothing, and then `range move failed` with "this node does not lead group 2".
The message misled: the group had a leader, and that was only the last error of the retries.

## Cause

The failure came 35.0 s after the election: the planning interval of 5 s, plus `suggestionTimeout`. The restored routes left one group unused, so the planner asked the other for a span.
A restored group refuses that until the route repair, which runs on the same goroutine. It is the cause of [an earlier bug](accepted-rollback-waits-for-move.md) in another call.
It needs an acceptance that comes over 5 s after the election, which is usual for an operator and rare in the tests. The log of 33871786 has the same failure after the same 35.0 s.

## Fix

A suggestion is canceled once a route repair is pending. That costs one read barrier per suggestion, and one per map epoch while it waits.
The fault test still takes 44 s, because its passing runs accept before the first plan.

## Tests

`TestRepairDoesNotWaitForASuggestion`.
