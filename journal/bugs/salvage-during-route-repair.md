# A salvage during a route repair did not pause collection

`salvage_during_route_repair` (`KB3`). Found by a model's audit of the code, and reproduced by an independent model tester of the operating procedures.

## Symptom

Collection was resumed while a route repair was pending, and a group was then salvaged with losses. `certkv reconcile` deleted the bodies of all 371 lost keys.

## Cause

The pending repair took every suspension for a part of the loss that had started it.

## Fix

A repair ends a suspension only while collection is paused. Otherwise it first records another loss, which pauses it.

## Rejected

Numbering the suspensions needs new replicated state for the same result. Refusing to resume collection could block it for as long as one node is down.

## Cost

An operator who resumes collection before a suspended group serves again must resume it once more.

## Tests

`TestSuspensionDuringAPendingRepairPausesCollectionAgain`.
