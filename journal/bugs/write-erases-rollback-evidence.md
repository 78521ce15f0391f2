# A write erased the witnesses' evidence of a rollback

`write_erases_rollback_evidence`. Found by an independent model tester of [the storage witnesses](kb4-rollback-with-gateway-restart.md).

**Symptom.** After a short rollback of all control disks, the witnesses started late while clients wrote. The lost keys got 404 for good, under a healthy status.

**Cause.** A witness replaced its position by any of a higher term, which the restored leader has, before the next read of it.
Witnesses that were not up also lowered the quorum of the first read, down to none.

**Fix.** A witness returns a position of another term instead of replacing it. The leader repeats its call only if its log has that entry, and otherwise reports the rollback.
The first read always waits for 2 witnesses, for up to 2 s after the history could be confirmed.

**Cost.** One more round trip for the first write of a term. A control node that restarts while 2 witnesses are down serves 2 s later.

**Tests.** `TestPositionOfAnotherTermIsReplacedOnlyAfterItsVerification`, `TestWitnessesThatAreNotUpAreAwaited` and `TestStorageNodesWitnessWritesAcrossARestart`.
