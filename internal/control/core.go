package control

import (
	"context"
	"log/slog"
	"math"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/supervisor"
)

// CoreConfig is the environment of a Core.
type CoreConfig struct {
	// Witness lacks Replicas, which NewCore supplies.
	Witness witness.Options
	// Index lacks Maps and the functions that reach the witnesses and the other voters, which NewCore supplies.
	Index index.Options
	// ReadStoredHeads returns the first answer of one of nodeIDs to wire.ReadStoredHeads.
	ReadStoredHeads func(nodeIDs []uint32, request *wire.LookupRequest) (*wire.LookupResponse, error)
}

// Core connects a control node's index replicas, witnesses and supervisor. A real node and a simulated one differ only in its CoreConfig.
type Core struct {
	Index    *index.Service
	Verifier *witness.Verifier
	recorder *witness.Recorder
	config   CoreConfig
}

// NewCore starts no replica and no task.
func NewCore(config CoreConfig) *Core {
	c := &Core{config: config}
	config.Witness.Replicas = coreReplicas{c}
	c.Verifier, c.recorder = witness.NewVerifier(config.Witness), witness.NewRecorder(config.Witness)
	options := config.Index
	options.Maps, options.FetchPeerHeads = config.Witness.Maps, c.fetchPeerHeads
	options.IsHistoryVerified, options.RecordCommit = c.Verifier.IsGroupVerified, c.recorder.RecordCommit
	c.Index = index.NewService(options)
	return c
}

// ListTasks returns the loops that must run once the node serves.
func (c *Core) ListTasks() []func(context.Context) {
	return []func(context.Context){c.Verifier.VerifyHistory, c.Verifier.FollowWitnesses}
}

// ReplicaHooks are the parts of a supervisor.Config that depend on the root replica and the network.
type ReplicaHooks struct {
	RefreshMap   func(context.Context) error
	StartReplica func(consensus.ReplicaOptions) (*consensus.Replica, error)
	StopGroup    func(groupID uint32)
}

// NewSupervisor returns the supervisor of the node's replicas.
func (c *Core) NewSupervisor(hooks ReplicaHooks, logger *slog.Logger) *supervisor.Supervisor {
	node := c.config.Witness
	return supervisor.New(supervisor.Config{
		NodeID: node.NodeID, Incarnation: node.Incarnation, Host: c.config.Index.Host, Maps: node.Maps, LacksFence: c.Index.LacksFence,
		RefreshMap: hooks.RefreshMap, StartReplica: hooks.StartReplica, StopGroup: hooks.StopGroup, Logger: logger,
	})
}

func (c *Core) fetchPeerHeads(request *wire.LookupRequest, done func(*wire.LookupResponse, error)) {
	node := c.config.Witness
	nodeIDs := node.Maps.Get().OrderReplicaNodes(request.GroupId, uint32(node.DrawIndex(math.MaxInt32)), node.NodeID)
	node.Go(func() { done(c.config.ReadStoredHeads(nodeIDs, request)) })
}

// coreReplicas implements witness.Replicas.
type coreReplicas struct{ *Core }

func (r coreReplicas) HasReplica(groupID uint32) bool {
	return r.config.Index.Host.Replica(groupID) != nil
}

func (r coreReplicas) IsCaughtUp(groupID uint32) bool {
	replica := r.config.Index.Host.Replica(groupID)
	return replica != nil && replica.Status().IsCaughtUp
}

func (r coreReplicas) FindLedger(groupID uint32) *witness.Ledger { return r.Index.FindLedger(groupID) }

func (r coreReplicas) RecordWitnessUptime(nodeID uint32, answer *wire.WitnessedCommits) {
	r.Index.RecordWitnessUptime(nodeID, answer)
}

func (r coreReplicas) HasCommits(groupID uint32, positions ...*wire.CommitPosition) bool {
	return r.Index.HasCommits(groupID, positions)
}
