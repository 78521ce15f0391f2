# A recovery during a move erased all ranges of the source

`recovery_during_move_drops_all_ranges`. Found by an independent model tester of the operating procedures.

## Symptom

After `declare-lost` or a lossless salvage of a move's source, all its keys got 503. The status offered its ranges as lost, and after the printed command the keys got 404.

## Cause

The downtime is a step of group time, which cancels the move. `enterPhase` saved the result of `GetOwnedSpans`, which is empty during a suspension.

## Fix

- From feature level 2, `enterPhase` keeps the recorded spans. Earlier entries must replay as before, so they still erase them.
- Before a route repair reports or adopts a span without a claim, it asks every group for its stray heads there. If one group has some and owns nothing, it gets those spans back.
  That recovers a cluster which is already in this state, once the leaders are upgraded.
- With any other holders, the heads may be outdated. The status names the groups, and only one of them can adopt the span.
- If another group has already adopted the ranges, `range move --accept-loss --start= --end= --group SOURCE` moves them back and keeps the stray heads. Later puts win. Later deletes left no trace, so this is not automatic.

The other readers of `GetOwnedSpans` were checked. Two had the same mistake: the [clock step](suspended-group-accepts-clock-step.md), and `FindKeys`, so `certkv missing` omitted a suspended group's keys.
Reference lists, usage, lists and hash searches state the spans that they cover, and their callers treat a gap as incomplete.

## Rejected

Giving each span to its only holder, the first design: after two erasures, that revives keys which were deleted in between.

## Cost

One search per group and repair attempt, only while a span has no claim. During a rolling upgrade, such a repair waits until every index leader has the new release.

## Tests

`TestClockStepCancelsTheMoveOfASuspendedGroupAndKeepsItsSpans`, `TestSuspendedGroupNamesTheKeysOfAMissingBody`, `TestRepairReturnsErasedSpansToTheGroupWithTheirHeads` and `TestOperatorRestoresStrayHeadsAfterAnAdoption`.
Both states were also produced on processes of 77eb4b2. After a rolling upgrade, every key that was read had its value.
