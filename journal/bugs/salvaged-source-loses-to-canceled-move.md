# A salvaged source lost a range to the copy of a canceled move

Found by a model's reading of [the salvage without an ownership record](index-group-cannot-be-salvaged.md), and reproduced on index groups in one process.

**Symptom.** A target imported a range and went down. The source canceled the move, accepted writes, and was salvaged without its ownership record. The route repair gave the range to the target, with the older values.

**Cause.** The salvaged claim has no move number, so it yields to the imported copy. That is right after a release, and only the lost record told the two apart.

**Fix.** The root group records a cancellation before it asks the target to discard, and a repair keeps that record. The copy of a canceled move yields to every other claim.

**Cost.** One root entry per canceled move, from feature level 2 on.

**Remaining.** A source that cancels by itself while the root group has no leader, and is salvaged before there is one.

**Test.** `TestSalvagedSourceKeepsTheSpanOfACanceledMove`.
