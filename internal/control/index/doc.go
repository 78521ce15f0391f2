// Package index implements the index groups, which own the heads of keys.
//
// The state machine certifies writes, keeps their results for retries, and maintains the reverse
// index from hashes to keys. The Service answers the RPCs of all index groups on one control node.
//
// The package starts no goroutine and reads no clock by itself: background work runs as tasks of a
// consensus.Runtime. Every request method returns without blocking and calls its reply function
// exactly once, so that it can run on an RPC reader or in a simulation.
package index
