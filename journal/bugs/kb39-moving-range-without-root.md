# A moving range was unavailable during an outage of the root group

`kb39_moving_range_without_root` (the moving range of `KB39`). Found by a model's review of the design, and reproduced by an independent model tester of recovery.

## Symptom

The root group lost its majority just after a move had started. The moving tenant got 503 until it returned.

## Cause

The source releases a span before the root group saves its route. Only the root leader activated the target, and gateways followed only its routes.

## Fix

From feature level 2, a release records its target and the epoch of the routes that it changes. A gateway without contact to the root group asks the index leaders for a release under its own routes.
The source's leader then activates the target, and the gateway changes its local routes. The root group's next routes replace them. Groups still decide ownership, so a wrong route can only cause a refusal.

## Rejected

A read barrier before the release only narrows the interval. A hint in each refusal would not activate the target after the root leader's death.

## Cost

While the root group has no leader, each gateway calls each index leader twice a second. The range waits until the gateway has noticed the outage.

## Tests

`TestSourceActivatesTheTargetWithoutTheRootGroup`, and in the full fault suite `TestMovingRangeIsServedWithoutTheRootGroup`.
