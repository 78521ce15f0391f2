# Leftover heads counted as usage, and revived deleted keys

`leftover_heads_reappear`. Found by an independent model tester of recovery.

## Symptom

After a salvage during a move and an adoption by another group, 200 deleted keys still counted as usage. After a second such recovery they were readable again.

## Cause

The [erased ownership](recovery-during-move-drops-all-ranges.md) left heads that no span accounted for, and an adoption removes no head.

## Fix

The ownership is no longer erased, and a span with stray heads cannot start empty in another group. Stray heads from an earlier release return by themselves only if their group owns nothing and no other group has any.

## Rejected

Discarding stray heads at an adoption: they may be the only record of acknowledged puts.

## Cost

None. Heads that 77eb4b2 left behind stay until their range moves to that group, which removes them, or with `--accept-loss` restores them.

## Tests

`TestOutdatedStrayHeadsDoNotReturnWithoutAnOperator` and `TestSpanWithStrayHeadsCannotStartEmpty`.
