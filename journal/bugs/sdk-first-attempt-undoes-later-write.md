# `sdk_first_attempt_undoes_later_write` (KB10)

- **Found by:** An independent model reviewer of the [fix for retries](sdk-retry-applies-twice.md).
- **Symptom:** An SDK's first attempt that arrived after its acknowledged retry replaced a later write. A retried rename of a namespace undid a later rename.
- **Cause:** The index checked only attempts that were marked as retries, and of the changes of a namespace only the deletion was guarded.
- **Fix:** For 150 s, the index counts the committed retries of a write's content, [up to 2](sdk-retries-refuse-later-calls.md), whose first attempt may be in transit. While the count is above 0, an equal first attempt that would undo a change gets 504, and lowers it. If that attempt belonged to a new call, the call's outcome is now unknown, so the delayed attempt may take effect in its name. A retry that would create, rename or delete a namespace gets 504.
- **Failed attempts:** None. The result lasts 150 s; a longer delay is [KB11](unmarked-write-applies-late.md).
- **Cost** (not benchmarked): After a call that succeeded by a retry whose first attempt that gateway had not answered, one equal call can fail with 504 if the key has changed in between. A namespace's change that met a 503 must be repeated by the caller.
- **Test:** `TestSDKRetryUndoesNoLaterWrite`, `TestSDKRetryChangesNoNamespace`, `TestSupersededRetryIsRefusedAfterAMove`.
