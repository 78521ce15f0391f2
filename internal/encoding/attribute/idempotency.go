package attribute

// SingleCallKeyPrefix starts an Idempotency-Key that is never sent with a new deadline after an unknown outcome.
// Its result need not outlast its deadline, which saves two thirds of the index's memory for it.
const SingleCallKeyPrefix = "certkv-single-call:"
