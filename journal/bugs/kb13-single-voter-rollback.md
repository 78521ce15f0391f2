# An old disk of a sole voter started a second group

`kb13_single_voter_rollback` (`KB13`). Found by a model's audit of the code, and reproduced by a model on real processes.

**Symptom.** `declare-lost` left one voter, the group grew to three, and that voter's disk went back to its time alone. After a restart of all nodes, every key got 503 in 1 of 2 runs. No answer was wrong.

**Cause.** A sole voter has no rejoin quorum. It elected itself within 100 ms, and the other two could not catch up with its new entries.

**Fix.** A sole voter whose group once had others waits 3 s at its start, and polls every replica that contacts it. It then adopts their newer membership, and rejoins as usual.
An address that its map lacks comes from the peer's greeting.

**Cost.** Each restart of such a group takes 3 s longer.

**Remaining.** If no other voter reaches it in that time, it still leads. The witnesses then report a rollback, and its directory must be emptied.

**Test.** `TestDiskOfASoleVoterRejoinsTheGrownGroup`.
