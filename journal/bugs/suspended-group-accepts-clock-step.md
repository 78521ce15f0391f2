# A suspended group accepted any clock step at once

`lead_suspended_group_accepts_clock_step`. Found by an independent model tester of recovery.

## Symptom

A salvaged group started with clocks 2 hours ahead. Its keys with a TTL of one hour stayed expired after the correction, 15 s later.

## Cause

A group without a range accepts a step at once, and `GetOwnedSpans` is also empty during the suspension after a salvage or `declare-lost`.

## Fix

A group counts as unused only if it has no recorded span and no head. The second condition covers an erased ownership.

## Cost

After a recovery, keys that expired during the downtime get 503 for 30 s, as after any other downtime.

## Tests

`TestSuspendedGroupDelaysAClockStep`.
