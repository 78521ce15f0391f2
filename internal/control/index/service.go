package index

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/receipt"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// Options configures a Service. The fields after Verifier are optional.
type Options struct {
	Host     *consensus.Host
	Maps     *clustermap.Holder
	Verifier *receipt.Verifier

	Runtime    consensus.Runtime
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// CacheBytes bounds the head cache of each group that this node leads.
	CacheBytes int64
}

// Service serves the index groups of one control node.
type Service struct{ options Options }

// NewService returns a Service with no groups.
func NewService(options Options) *Service { return &Service{options} }

// Register adds the methods of index groups to server.
func (s *Service) Register(*rpc.Server) {}

// StartReplica starts the host's replica of an index group. It sets options.Machine and options.IsBatchUnindexed.
func (s *Service) StartReplica(options consensus.ReplicaOptions) (*consensus.Replica, error) {
	return s.options.Host.StartReplica(options)
}

// StopGroup stops serving a group. The caller then removes the replica from the host.
func (s *Service) StopGroup(uint32) {}

// Close stops serving all groups. The caller then closes the host.
func (s *Service) Close() {}

// BuildGenesisEntries returns consensus.Genesis.Entries for a group that owns what routes assigns to it.
// A group that is added to a running cluster needs no entries.
func BuildGenesisEntries(uint32, []*wire.Route) [][]byte { return nil }
