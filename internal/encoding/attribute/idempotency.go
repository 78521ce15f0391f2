package attribute

// SingleCallKeyPrefix starts an Idempotency-Key that is never sent with a new deadline after an unknown outcome.
// Its result need not outlast its deadline, which saves two thirds of the index's memory for it.
const SingleCallKeyPrefix = "certkv-single-call:"

// RepeatedCallSuffix ends the X-Write-Deadline of a call that repeats an earlier one with that call's deadline.
// A gateway then permits the write for as long as the earlier call's result is certain to be retained.
const RepeatedCallSuffix = ";repeated"
