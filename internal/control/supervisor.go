package control

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const (
	superviseInterval = 500 * time.Millisecond
	mapReadTimeout    = 2 * time.Second
	// The preferred leader must have been responsive for this long. The delay doubles with every
	// transfer, so that a node that keeps losing leadership does not keep receiving it.
	minTransferDelay = 2 * time.Second
	maxTransferDelay = 2 * time.Minute
)

// supervisor makes the node's replicas follow the map: it starts and removes them, and on a group's
// leader it changes the voters and transfers leadership. Its map may be arbitrarily old.
type supervisor struct {
	node          *controlNode
	running       map[uint32]*supervisedReplica
	statusChanged signal
	stats         atomic.Pointer[wire.ControlStats]
}

type supervisedReplica struct {
	*consensus.Replica
	peers []uint32
	// preferredSince is when the preferred leader became responsive; zero if it is not.
	preferredSince time.Time
	transferredAt  time.Time
	transferDelay  time.Duration
}

func newSupervisor(node *controlNode) *supervisor {
	return &supervisor{node: node, running: map[uint32]*supervisedReplica{}, statusChanged: newSignal()}
}

// startStored starts the replicas in the directory, which needs no map.
func (s *supervisor) startStored() error {
	for _, stored := range s.node.host.ListReplicas() {
		if err := s.startReplica(stored.GroupID, stored.ReplicaID, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *supervisor) run(ctx context.Context) {
	ticker := time.NewTicker(superviseInterval)
	defer ticker.Stop()
	for {
		current, replaced := s.node.Maps.Watch()
		s.superviseGroups(ctx, current)
		select {
		case <-replaced:
		case <-s.statusChanged:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (s *supervisor) superviseGroups(ctx context.Context, current *clustermap.Map) {
	stats := &wire.ControlStats{}
	for _, groupID := range slices.Sorted(maps.Keys(current.Groups)) {
		group := current.Groups[groupID]
		if err := s.followAssignment(ctx, current, group); err != nil && ctx.Err() == nil {
			s.node.Logger.Warn("cannot start or remove a replica", "group_id", groupID, "error", err)
			stats.IsRecovering = true
		}
		replica := s.running[groupID]
		if replica == nil {
			continue
		}
		if peers := root.ListReplicaNodes(group.ReplicaIds); !slices.Equal(peers, replica.peers) {
			replica.peers = peers
			replica.SetPeers(peers)
		}
		status := replica.Status()
		stats.IsRecovering = stats.IsRecovering || !status.IsCaughtUp
		if !status.IsServingLeader {
			replica.preferredSince = time.Time{}
			continue
		}
		stats.LedGroups = append(stats.LedGroups, &wire.LedGroup{GroupId: groupID, ConvergedEpoch: s.convergeVoters(replica, group)})
		replica.transferToPreferred(current, group, time.Now())
	}
	s.stats.Store(stats)
}

func (s *supervisor) followAssignment(ctx context.Context, current *clustermap.Map, group *wire.Group) error {
	assignedID := root.FindReplica(group.ReplicaIds, s.node.Identity.NodeID)
	if replica := s.running[group.Id]; replica != nil {
		// A map from before the replica was added says nothing about it.
		if replica.ID() == assignedID || current.Epoch < root.GetReplicaEpoch(replica.ID()) {
			return nil
		}
		if err := s.removeReplica(group.Id); err != nil {
			return err
		}
	}
	if assignedID == 0 {
		return nil
	}
	genesis, err := s.findGenesis(ctx, group)
	if err != nil {
		return err
	}
	return s.startReplica(group.Id, assignedID, genesis)
}

// findGenesis returns nil unless the root group confirms that the group is still being created. An
// old map would make a node that has lost its disk create the group again.
func (s *supervisor) findGenesis(ctx context.Context, group *wire.Group) (*consensus.Genesis, error) {
	if group.Phase != wire.GroupPhase_GROUP_PHASE_CREATING {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, mapReadTimeout)
	defer cancel()
	request := &wire.WatchMapRequest{KnownEpoch: s.node.Maps.Get().Epoch, IsLinearizable: true}
	response, err := routing.CallLeader(ctx, s.node.Router, clustermap.RootGroupID, wire.WatchMap, request, mapReadTimeout)
	if err != nil {
		return nil, err
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(response.Delta); err != nil {
		return nil, err
	}
	if err := s.node.Maps.Apply(delta); err != nil || s.node.Maps.Get().Groups[group.Id].Phase != wire.GroupPhase_GROUP_PHASE_CREATING {
		return nil, err
	}
	return &consensus.Genesis{Voters: group.Voters}, nil
}

func (s *supervisor) startReplica(groupID uint32, replicaID uint64, genesis *consensus.Genesis) error {
	start := s.node.index.StartReplica
	if groupID == clustermap.RootGroupID {
		start = s.node.startRootReplica
	}
	peers := root.ListReplicaNodes(s.node.Maps.Get().Groups[groupID].GetReplicaIds())
	replica, err := start(consensus.ReplicaOptions{GroupID: groupID, ReplicaID: replicaID, Peers: peers, Genesis: genesis, OnStatusChange: s.statusChanged.notify})
	if err == nil {
		s.running[groupID] = &supervisedReplica{Replica: replica, peers: peers}
	}
	return err
}

func (s *supervisor) removeReplica(groupID uint32) error {
	s.node.Logger.Info("removing a replica that has left its group", "group_id", groupID)
	if groupID == clustermap.RootGroupID {
		s.node.setRootReplica(nil)
	} else {
		s.node.index.StopGroup(groupID)
	}
	delete(s.running, groupID)
	return s.node.host.RemoveReplica(groupID)
}

// convergeVoters returns the group's ChangedEpoch once the membership matches the map, and 0 before.
func (s *supervisor) convergeVoters(replica *supervisedReplica, group *wire.Group) uint64 {
	if group.Phase != wire.GroupPhase_GROUP_PHASE_CHANGING {
		return group.ChangedEpoch
	}
	// A member that was added after this change shows that the map is old. Following it would add a
	// removed replica again.
	membership := replica.Status().Membership
	if root.GetReplicaEpoch(slices.Max(slices.Concat(membership.ListVoters(), membership.Learners))) > group.ChangedEpoch {
		return 0
	}
	isDone, err := replica.ConvergeVoters(group.Voters)
	if err != nil {
		s.node.Logger.Debug("cannot change the voters", "group_id", group.Id, "error", err)
	}
	if !isDone {
		return 0
	}
	return group.ChangedEpoch
}

func (r *supervisedReplica) transferToPreferred(current *clustermap.Map, group *wire.Group, now time.Time) {
	preferred := group.PreferredLeader
	isReady := func(peer consensus.PeerProgress) bool {
		return peer.IsResponsive && consensus.NodeOf(peer.ReplicaID) == preferred
	}
	if preferred == consensus.NodeOf(r.ID()) || !current.IsUp(preferred) || group.Phase != wire.GroupPhase_GROUP_PHASE_STABLE ||
		!slices.ContainsFunc(r.ListProgress(), isReady) {
		r.preferredSince = time.Time{}
		return
	}
	if r.preferredSince.IsZero() {
		r.preferredSince = now
	}
	if now.Sub(r.transferredAt) > 2*maxTransferDelay {
		r.transferDelay = minTransferDelay
	}
	if now.Sub(r.preferredSince) >= r.transferDelay && r.TransferLeadership(preferred) == nil {
		r.preferredSince, r.transferredAt, r.transferDelay = time.Time{}, now, min(2*r.transferDelay, maxTransferDelay)
	}
}
