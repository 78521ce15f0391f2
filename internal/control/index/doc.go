// Package index serves the index groups, which own the heads of keys.
//
// The Service answers the RPCs of all index groups on one control node, and does their leaders' work: it certifies
// writes, keeps the time and removes expired heads. Package state has the state machine, and store its records.
//
// The package starts no goroutine and reads no clock by itself: background work runs as tasks of a
// consensus.Runtime. Every request method returns without blocking and calls its reply function
// exactly once, so that it can run on an RPC reader or in a simulation.
package index
