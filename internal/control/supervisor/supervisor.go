// Package supervisor makes a control node's replicas follow the cluster map: it starts and removes
// them, and on a group's leader it changes the voters and transfers leadership.
//
// It starts no goroutine and reads no clock, so a seeded simulation can drive it.
package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// Interval is the longest expected time between calls of SuperviseGroups.
	Interval = 500 * time.Millisecond
	// The preferred leader must have been responsive for this long. The delay doubles with every
	// transfer, so that a node that keeps losing leadership does not keep receiving it.
	minTransferDelay = 2 * time.Second
	maxTransferDelay = 2 * time.Minute
	// During the delay the leader warms the preferred node's caches, which takes longer for a large store.
	warmedBytesPerSecond = 256 << 20
	removalCheckInterval = 5 * time.Second
)

// Config holds the dependencies of a Supervisor. All but LacksFence are required.
type Config struct {
	NodeID      uint32
	Incarnation uint64
	Host        *consensus.Host
	// Maps may be arbitrarily old.
	Maps *clustermap.Holder
	// RefreshMap brings Maps up to date with a linearizable read of the root group.
	RefreshMap func(ctx context.Context) error
	// StartReplica adds the group's state machine to options, and starts the replica on Host.
	StartReplica func(options consensus.ReplicaOptions) (*consensus.Replica, error)
	// StopGroup stops serving a group whose replica is about to be removed.
	StopGroup func(groupID uint32)
	// LacksFence reports whether the group's local replica has not applied a fence that the group has committed.
	LacksFence func(groupID uint32) bool
	Logger     *slog.Logger
}

// Supervisor owns the replicas of one node. It is not safe for concurrent use.
type Supervisor struct {
	config          Config
	running         map[uint32]*supervisedReplica
	supervisedEpoch atomic.Uint64
}

type supervisedReplica struct {
	*consensus.Replica
	peers []uint32
	// preferredSince is when the preferred leader became responsive; zero if it is not.
	preferredSince   time.Time
	transferredAt    time.Time
	transferDelay    time.Duration
	removalCheckedAt time.Time
	lags             lagTracker
}

// New returns a Supervisor that runs no replica yet.
func New(config Config) *Supervisor {
	return &Supervisor{config: config, running: map[uint32]*supervisedReplica{}}
}

// GetSupervisedEpoch returns the epoch of the last map that every replica has followed. Any goroutine may call it.
func (s *Supervisor) GetSupervisedEpoch() uint64 { return s.supervisedEpoch.Load() }

// StartStored starts the replicas in the directory, which needs no map.
func (s *Supervisor) StartStored() error {
	for _, stored := range s.config.Host.ListReplicas() {
		if err := s.startReplica(stored.GroupID, stored.ReplicaID, nil); err != nil {
			return err
		}
	}
	return nil
}

// SuperviseGroups takes one step toward current in every group, and returns the stats for the next
// heartbeat. Call it again after a new map, after a change of a replica's status, and every Interval.
func (s *Supervisor) SuperviseGroups(ctx context.Context, current *clustermap.Map, now time.Time) *wire.ControlStats {
	stats, leaders := &wire.ControlStats{RefusedReplicaIds: map[uint32]uint64{}}, listPreferredLeaders(current)
	for _, groupID := range slices.Sorted(maps.Keys(current.Groups)) {
		group := current.Groups[groupID]
		if err := s.followAssignment(ctx, current, group); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot start or remove a replica", "group_id", groupID, "error", err)
			stats.IsRecovering = true
			if errors.Is(err, consensus.ErrReplicaConflict) {
				stats.RefusedReplicaIds[groupID] = root.FindReplica(group.ReplicaIds, s.config.NodeID)
			}
		}
		replica := s.running[groupID]
		if replica == nil {
			continue
		}
		if peers := root.ListReplicaNodes(group.ReplicaIds); !slices.Equal(peers, replica.peers) {
			replica.peers = peers
			replica.SetPeers(peers)
		}
		if group.Id != clustermap.RootGroupID {
			replica.SetPreferredSuccessors(leaders)
		}
		status := replica.Status()
		// After an accepted rollback, the removal may belong to the discarded history. Or it needs more reports to be confirmed.
		if status.IsRemoved && root.FindReplica(group.Voters, s.config.NodeID) != 0 && now.Sub(replica.removalCheckedAt) >= removalCheckInterval {
			replica.removalCheckedAt = now
			replica.RecheckRemoval()
		}
		stats.IsRecovering = stats.IsRecovering || !status.IsCaughtUp
		if !status.IsServingLeader {
			replica.preferredSince = time.Time{}
			clear(replica.lags)
			continue
		}
		stats.LedGroups = append(stats.LedGroups, &wire.LedGroup{
			GroupId: groupID, ConvergedEpoch: s.convergeVoters(replica, current, group),
			LaggingNodeIds: replica.lags.listLaggingNodes(current, status, replica.ListProgress(), now),
		})
		replica.transferToPreferred(current, group, now)
	}
	s.freezeUnconfirmedGroups(current)
	s.supervisedEpoch.Store(current.Epoch)
	return stats
}

// freezeUnconfirmedGroups keeps the voters that a group reports from changing before the root group has adopted them.
func (s *Supervisor) freezeUnconfirmedGroups(current *clustermap.Map) {
	for _, groupID := range slices.Sorted(maps.Keys(s.running)) {
		if group, isKnown := current.Groups[groupID]; group.GetIsUnconfirmed() || !isKnown {
			s.running[groupID].CancelConvergence()
		}
	}
}

// listPreferredLeaders returns the nodes that already wake and sync in every write round. As the followers that a
// commit waits for, they cost less than the others.
func listPreferredLeaders(current *clustermap.Map) (nodeIDs []uint32) {
	for _, group := range current.Groups {
		nodeIDs = append(nodeIDs, group.PreferredLeader)
	}
	return nodeIDs
}

func (s *Supervisor) followAssignment(ctx context.Context, current *clustermap.Map, group *wire.Group) error {
	assignedID := root.FindReplica(group.ReplicaIds, s.config.NodeID)
	if replica := s.running[group.Id]; replica != nil {
		// A map from before the replica was added says nothing about it, and neither does one that may have lost that change.
		if replica.ID() == assignedID || group.IsUnconfirmed || current.Epoch < root.GetReplicaEpoch(replica.ID()) {
			return nil
		}
		// A map from before this process may belong to a history that the restore of this disk discards.
		// The replica's successor cannot always wait for a newer map, because the root group may need its vote.
		isReplaceable := assignedID != 0 && (replica.Status().Membership.Index == 0 || replica.IsRemovalConfirmed())
		if current.Nodes[s.config.NodeID].GetIncarnation() != s.config.Incarnation && !isReplaceable {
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
func (s *Supervisor) findGenesis(ctx context.Context, group *wire.Group) (*consensus.Genesis, error) {
	if group.Phase != wire.GroupPhase_GROUP_PHASE_CREATING {
		return nil, nil
	}
	if err := s.config.RefreshMap(ctx); err != nil || s.config.Maps.Get().Groups[group.Id].GetPhase() != wire.GroupPhase_GROUP_PHASE_CREATING {
		return nil, err
	}
	return &consensus.Genesis{Voters: group.Voters}, nil
}

func (s *Supervisor) startReplica(groupID uint32, replicaID uint64, genesis *consensus.Genesis) error {
	peers := root.ListReplicaNodes(s.config.Maps.Get().Groups[groupID].GetReplicaIds())
	replica, err := s.config.StartReplica(consensus.ReplicaOptions{GroupID: groupID, ReplicaID: replicaID, Peers: peers, Genesis: genesis})
	if err == nil {
		s.running[groupID] = &supervisedReplica{Replica: replica, peers: peers, lags: lagTracker{}}
	}
	return err
}

func (s *Supervisor) removeReplica(groupID uint32) error {
	s.config.Logger.Info("removing a replica that has left its group", "group_id", groupID)
	s.config.StopGroup(groupID)
	delete(s.running, groupID)
	return s.config.Host.RemoveReplica(groupID)
}

// convergeVoters returns the group's ChangedEpoch once the membership matches the map, and 0 before.
func (s *Supervisor) convergeVoters(replica *supervisedReplica, current *clustermap.Map, group *wire.Group) uint64 {
	if group.IsUnconfirmed || group.Phase == wire.GroupPhase_GROUP_PHASE_CREATING && !replica.isCreatedOnAllVoters(current) {
		return 0
	}
	if group.Phase != wire.GroupPhase_GROUP_PHASE_CHANGING {
		return group.ChangedEpoch
	}
	// A member that was added after this change shows that the map is old. Following it would add a
	// removed replica again.
	membership := replica.Status().Membership
	if root.GetReplicaEpoch(slices.Max(slices.Concat(membership.ListVoters(), membership.Learners))) > group.ChangedEpoch {
		return 0
	}
	// After a rollback, the voter that would leave and delete its replica may be the last one with the lost entries.
	if s.config.LacksFence != nil && s.config.LacksFence(group.Id) {
		return 0
	}
	isDone, err := replica.ConvergeVoters(group.Voters)
	if err != nil {
		s.config.Logger.Debug("cannot change the voters", "group_id", group.Id, "error", err)
	}
	if !isDone {
		return 0
	}
	return group.ChangedEpoch
}

// isCreatedOnAllVoters keeps a group in creation until no voter is left to start empty. Such a voter
// is equivalent to a lost disk, and with a second one the group might never elect a leader again.
func (r *supervisedReplica) isCreatedOnAllVoters(current *clustermap.Map) bool {
	peers := r.ListProgress()
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer consensus.PeerProgress) bool {
		return peer.MatchIndex == 0 && current.Nodes[consensus.GetReplicaNodeID(peer.ReplicaID)].GetState() != wire.NodeState_NODE_STATE_REMOVED
	})
}

func (r *supervisedReplica) transferToPreferred(current *clustermap.Map, group *wire.Group, now time.Time) {
	preferred := group.PreferredLeader
	isReady := func(peer consensus.PeerProgress) bool {
		return peer.IsResponsive && consensus.GetReplicaNodeID(peer.ReplicaID) == preferred
	}
	if preferred == consensus.GetReplicaNodeID(r.ID()) || !current.IsUp(preferred) || group.Phase != wire.GroupPhase_GROUP_PHASE_STABLE ||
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
	warmingDelay := min(time.Duration(r.GetStoreBytes()/warmedBytesPerSecond)*time.Second, maxTransferDelay)
	if now.Sub(r.preferredSince) >= max(r.transferDelay, warmingDelay) && r.TransferLeadership(preferred) == nil {
		r.preferredSince, r.transferredAt, r.transferDelay = time.Time{}, now, min(2*r.transferDelay, maxTransferDelay)
	}
}
