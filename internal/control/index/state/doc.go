// Package state has the deterministic state machine of an index group, and the reads of its snapshots.
//
// The Machine executes certified writes, keeps their results for retries, and maintains the reverse index from
// hashes to keys, the expiry indexes and the tenants' usage. It knows nothing of requests or of leadership.
package state
