# A salvaged source lost a range to the copy of a canceled move

Found by a model's reading of [the salvage without an ownership record](index-group-cannot-be-salvaged.md), and reproduced on index groups in one process.

**Symptom.** A target imported a range and went down. The source canceled the move, accepted writes, and was salvaged without its ownership record. The route repair gave the range to the target, with the older values.

**Cause.** The salvaged claim has no move number, so it yields to the imported copy. That is right after a release, and only the lost record told the two apart.

**Fix.** The root group records a cancellation before it asks the target to discard, and a repair keeps that record. The copy of a canceled move yields to every other claim.

**Cost.** One root entry per canceled move, from feature level 2 on.

**A cancellation that the root group never saw.** A source can cancel by itself while the root group has no leader, and be salvaged before there is one. No surviving record then tells a cancellation from a release,
and each automatic choice can be wrong: a source that canceled has newer values, and one that released has begun to purge. Asking during the salvage was rejected, because the unreadable record is also the only sign that a move ran,
so every such salvage would ask. The salvage now marks its claim with the phase "canceled" and the number 0. A route repair that finds an imported copy of a span in such a claim waits for `range move --accept-loss`,
and neither group discards a head before that. The salvaged group stays suspended meanwhile (`TestOperatorDecidesAMoveWhoseOutcomeASalvageHasLost`).

**Test.** `TestSalvagedSourceKeepsTheSpanOfACanceledMove`.
