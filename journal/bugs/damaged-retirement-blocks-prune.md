# A damaged retirement blocked every prune

`damaged_retirement_blocks_prune` was noted by the engineer who fixed [its effect on restores](restore-stops-at-one-damaged-object.md).

- **Symptom.** Each prune failed and each backup copied all values until the operator deleted the object.
- **Cause.** The retirement may name any pack, which a paused prune may still delete, so no pack was safe to keep.
- **Fix.** The prune copies all needed values to new packs, and deletes the old packs and then the retirements as usual.
- **Rejected.** Replacing it with a retirement of all packs: a backup between its listing and its reads would see neither.
- **Cost.** That prune needs space for a second copy of the kept values. It or a verification can fail once, if it reads a damaged duplicate that the retirement had named.
- **Test.** `TestPruneReplacesAllPacksAndDeletesADamagedRetirement`.
