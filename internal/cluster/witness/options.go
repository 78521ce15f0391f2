package witness

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Options connects a Recorder and a Verifier to their control node. All fields are required.
type Options struct {
	NodeID      uint32
	Incarnation uint64
	Maps        *clustermap.Holder
	Client      *rpc.Client
	Problems    *problem.Set
	Replicas    Replicas

	Runtime pace.Runtime
	// Go runs a task that may block, without waiting for it.
	Go func(task func())
	// StartTimer calls run, which does not block, after delay and never before it returns. stop may come too late.
	StartTimer func(delay time.Duration, run func()) (stop func())
	// DrawIndex returns a random index below count.
	DrawIndex func(count int) int
	// FetchMap updates Maps from a control node.
	FetchMap func(ctx context.Context, nodeID uint32) (*wire.WatchMapResponse, error)
}

// Replicas are those of the local node.
type Replicas interface {
	HasReplica(groupID uint32) bool
	IsCaughtUp(groupID uint32) bool
	// FindLedger returns nil unless the node has a replica of that index group.
	FindLedger(groupID uint32) *Ledger
	// HasCommits reports whether the replica of an index group has positions, or need not have them. It may read the disk.
	HasCommits(groupID uint32, positions ...*wire.CommitPosition) bool
	// RecordWitnessUptime takes a storage node's answer to wire.ListCommits. It does not block.
	RecordWitnessUptime(nodeID uint32, answer *wire.WitnessedCommits)
}
