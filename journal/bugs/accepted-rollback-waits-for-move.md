# A range move blocked the route repair of an accepted rollback

`accepted_rollback_waits_for_move`. Found by the new fault test of each recovery command during a move, a drain and a change of voters.

## Symptom

The control disks were restored to a time in the middle of a move. After `accept-rollback`, the keys still got 503 after 90 s, and the root leader logged nothing.

## Cause

The root leader had resumed the move, and repeated its step without a limit. A restored group refuses every step until the route repair, which runs on the same goroutine.

## Fix

A driver that waits for a group checks every second whether the move is still recorded.

## Cost

One read barrier per map epoch while a step waits.

## Tests

`TestMoveGivesWayToTheRepairOfARestoredGroup`, and `accept_rollback_during_range_move` in `TestRecoveryCommandDuringAnOperation`.
