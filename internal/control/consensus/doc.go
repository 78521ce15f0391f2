// Package consensus hosts the Raft replicas of one control node.
//
// A Host owns a data directory, one write-ahead log for all of its groups, and one Pebble database
// per replica. It maintains the applied index, the membership, log truncation and snapshots, so a
// StateMachine only turns entries into writes. Every start of a replica runs the rejoin protocol of
// package protocol, so a node may return with an old, empty or damaged directory.
//
// The host starts no goroutine and reads no clock by itself: all background work runs as tasks of a
// Runtime, files go through a vfs.FS, and messages through a Transport. Package consensustest
// supplies deterministic implementations.
//
// Every callback is called exactly once, with no lock of the host held, and must not block. It may
// run before the method that received it returns, so the caller must not hold a lock that the
// callback takes. A callback may call the non-blocking methods of Host and Replica.
package consensus
