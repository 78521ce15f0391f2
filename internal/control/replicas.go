package control

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/control/supervisor"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const mapReadTimeout = 2 * time.Second

// replicaSet connects a supervisor to the node's state machines, network and clock.
type replicaSet struct {
	*supervisor.Supervisor
	node          *controlNode
	statusChanged signal
	stats         atomic.Pointer[wire.ControlStats]
}

func newReplicaSet(node *controlNode) *replicaSet {
	s := &replicaSet{node: node, statusChanged: newSignal()}
	s.Supervisor = supervisor.New(supervisor.Config{
		NodeID: node.Identity.NodeID, Host: node.host, Maps: node.Maps,
		RefreshMap: s.refreshMap, StartReplica: s.startReplica, StopGroup: s.stopGroup, Logger: node.Logger,
	})
	return s
}

func (s *replicaSet) run(ctx context.Context) {
	ticker := time.NewTicker(supervisor.Interval)
	defer ticker.Stop()
	for {
		current, replaced := s.node.Maps.Watch()
		s.stats.Store(s.SuperviseGroups(ctx, current, time.Now()))
		select {
		case <-replaced:
		case <-s.statusChanged:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (s *replicaSet) refreshMap(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mapReadTimeout)
	defer cancel()
	request := &wire.WatchMapRequest{KnownEpoch: s.node.Maps.Get().Epoch, IsLinearizable: true}
	response, err := routing.CallLeader(ctx, s.node.Router, clustermap.RootGroupID, wire.WatchMap, request, mapReadTimeout)
	if err != nil {
		return err
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(response.Delta); err != nil {
		return err
	}
	return s.node.Maps.Apply(delta)
}

func (s *replicaSet) startReplica(options consensus.ReplicaOptions) (*consensus.Replica, error) {
	options.OnStatusChange = s.statusChanged.notify
	if options.GroupID == clustermap.RootGroupID {
		return s.node.startRootReplica(options)
	}
	return s.node.index.StartReplica(options)
}

func (s *replicaSet) stopGroup(groupID uint32) {
	if groupID == clustermap.RootGroupID {
		s.node.setRootReplica(nil)
	} else {
		s.node.index.StopGroup(groupID)
	}
}
