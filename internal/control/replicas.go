package control

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/supervisor"
)

const (
	mapReadTimeout      = 2 * time.Second
	slowNodeProblemCode = "slow_voter"
)

// replicaSet connects a supervisor to the node's state machines, network and clock.
type replicaSet struct {
	*supervisor.Supervisor
	node           *controlNode
	statusChanged  node.Signal
	stats          atomic.Pointer[wire.ControlStats]
	savedConflicts map[uint32]consensus.Conflict // by group id
	surveys        sync.Map                      // the last *logSurvey of each halted group, by group id
}

func newReplicaSet(n *controlNode) *replicaSet {
	s := &replicaSet{node: n, statusChanged: node.NewSignal()}
	s.Supervisor = n.NewSupervisor(ReplicaHooks{RefreshMap: s.refreshMap, StartReplica: s.startReplica, StopGroup: s.stopGroup}, n.Logger)
	return s
}

func (s *replicaSet) run(ctx context.Context) {
	ticker := time.NewTicker(supervisor.Interval)
	defer ticker.Stop()
	for {
		current, replaced := s.node.Maps.Watch()
		s.stats.Store(s.SuperviseGroups(ctx, current, time.Now()))
		s.recordConflicts()
		s.reportSlowness()
		select {
		case <-replaced:
		case <-s.statusChanged:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (s *replicaSet) reportSlowness() {
	if cause := s.node.host.GetSlownessCause(); cause != "" {
		s.node.Router.Problems.Report(slowNodeProblemCode, api.SlowVoterProblemPrefix+cause)
	} else {
		s.node.Router.Problems.Clear(slowNodeProblemCode)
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
	options.OnStatusChange = s.statusChanged.Notify
	if options.GroupID == clustermap.RootGroupID {
		return s.node.startRootReplica(options)
	}
	return s.node.Index.StartReplica(options)
}

func (s *replicaSet) stopGroup(groupID uint32) {
	if groupID == clustermap.RootGroupID {
		s.node.setRootReplica(nil)
	} else {
		s.node.Index.StopGroup(groupID)
	}
}
