# The first block of the newest table made a group unsalvageable

`salvage_refused_without_applied_index`. Found by an independent model tester of the salvage.

**Symptom.** With one bit of that block flipped on every voter, `salvage` found no usable store under any flag, and all 3,000 keys stayed unavailable.

**Cause.** The block has the applied index, without which a store was skipped.

**Fix.** If there is no other source, `--accept-rollback` takes one such store as being at the end of the log. The store may lack the last entries, after a crash or on a follower, which the reported loss says.

**Rejected on paper.** Replaying from the start of the log: the counters share that block, so every key in the log would be lost.
Dropping the newest table to reach an earlier applied index: a compaction may have merged it with older ones.

**Cost.** None for a salvage that succeeded before.

**Test.** `TestStoreWithoutAnAppliedIndexIsUsedAfterAcceptanceOfARollback`.
