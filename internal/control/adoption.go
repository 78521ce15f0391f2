package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const membershipBarrierTimeout = 500 * time.Millisecond

func (n *controlNode) listMemberships(ctx context.Context, _ *rpc.Incoming, _ *wire.Empty) (*wire.ListMembershipsResponse, error) {
	return ListMemberships(ctx, pace.SystemRuntime{}, n.host, n.replicas.GetSupervisedEpoch(), (*consensus.Replica).WaitForReadBarrier), nil
}

// ListMemberships returns the voters that each index replica of host knows.
func ListMemberships(ctx context.Context, runtime pace.Runtime, host *consensus.Host, supervisedEpoch uint64,
	waitForBarrier func(*consensus.Replica, context.Context) error,
) *wire.ListMembershipsResponse {
	ctx, cancel := runtime.WithTimeout(ctx, membershipBarrierTimeout)
	defer cancel()
	var replicas []*consensus.Replica
	for _, stored := range host.ListReplicas() {
		if replica := host.Replica(stored.GroupID); replica != nil && stored.GroupID != clustermap.RootGroupID {
			replicas = append(replicas, replica)
		}
	}
	memberships := make([]*wire.ReplicaMembership, len(replicas))
	runtime.RunAll(len(replicas), len(replicas), func(index int) {
		err := waitForBarrier(replicas[index], ctx)
		status := replicas[index].Status()
		memberships[index] = &wire.ReplicaMembership{
			GroupId: replicas[index].GroupID(), Index: status.Membership.Index, Voters: status.Membership.ListVoters(),
			LeavingVoters: slices.DeleteFunc(slices.Clone(status.Membership.Outgoing), func(id uint64) bool { return slices.Contains(status.Membership.Voters, id) }),
			// A follower does not know of a change that its leader has only proposed.
			IsCurrent: err == nil && status.IsServingLeader && !status.HasPendingChange && len(status.Membership.Outgoing) == 0,
		}
	})
	return &wire.ListMembershipsResponse{Memberships: memberships, SupervisedEpoch: supervisedEpoch}
}

// adoptGroups corrects the map after the root group may have lost the creation of an index group or a change of its
// voters. It returns nil once every control node has answered and every group is confirmed.
func (l *LeaderTerm) adoptGroups(ctx context.Context) error {
	newest, frozenNodes, err := l.surveyMemberships(ctx)
	if l.needsAdoption(newest) {
		// A node that froze its groups during the first survey may have changed their voters after another one's report.
		newest, _, err = l.surveyMemberships(ctx)
	}
	for _, groupID := range slices.Sorted(maps.Keys(newest)) {
		current := l.GetState().Map
		reported, known := newest[groupID], current.Groups[groupID]
		// Restored voters may have a leader of their own, while a silent node has the group's newer history.
		mayBeSuperseded := err != nil && known.GetRequiredGeneration() != 0
		reported.IsCurrent, reported.LeavingVoters = reported.IsCurrent && !mayBeSuperseded && areVotersFrozen(current, reported.Voters, frozenNodes), nil
		if known == nil || known.IsUnconfirmed && (reported.IsCurrent || err == nil && !slices.Equal(known.ReplicaIds, reported.Voters)) {
			err = errors.Join(err, l.Propose(ctx, &root.Command{Kind: &root.Command_AdoptGroup{AdoptGroup: reported}}))
		}
	}
	for _, group := range l.GetState().Map.Groups {
		if group.IsUnconfirmed {
			err = errors.Join(err, fmt.Errorf("group %d has not confirmed its voters", group.Id))
		}
	}
	return err
}

func (l *LeaderTerm) needsAdoption(reported map[uint32]*wire.ReplicaMembership) bool {
	for groupID := range reported {
		if known := l.GetState().Map.Groups[groupID]; known == nil || known.IsUnconfirmed {
			return true
		}
	}
	return false
}

// areVotersFrozen reports whether no possible leader still pursues a change of the voters. The adoption deletes every
// other replica, also one that such a change has promoted meanwhile.
func areVotersFrozen(current *clustermap.Map, voters []uint64, frozenNodes map[uint32]bool) bool {
	return !slices.ContainsFunc(root.ListReplicaNodes(voters), func(nodeID uint32) bool {
		return !frozenNodes[nodeID] && current.Nodes[nodeID].GetState() != wire.NodeState_NODE_STATE_REMOVED
	})
}

// surveyMemberships returns the newest membership of each group among the control nodes that answered, and those of
// them that change the voters of no unconfirmed group any more.
func (l *LeaderTerm) surveyMemberships(ctx context.Context) (map[uint32]*wire.ReplicaMembership, map[uint32]bool, error) {
	current, newest, frozenNodes := l.GetState().Map, map[uint32]*wire.ReplicaMembership{}, map[uint32]bool{}
	var mutex sync.Mutex
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Nodes)), func(nodeID uint32) bool {
		member := current.Nodes[nodeID]
		return member.Role != wire.Role_ROLE_CONTROL || member.State == wire.NodeState_NODE_STATE_REMOVED
	})
	err := pace.CallAll(ctx, l.config.Runtime, broadcastTimeout, nodeIDs, func(ctx context.Context, nodeID uint32) error {
		response, err := l.config.ListMemberships(ctx, nodeID)
		if err != nil {
			return fmt.Errorf("list the replicas of node %s: %w", current.Nodes[nodeID].Name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		isEarlierRelease := current.Nodes[nodeID].MaxFeatureLevel < release.FeatureLevel2 // It reports no epoch.
		frozenNodes[nodeID] = isEarlierRelease || wire.GetGeneration(response.SupervisedEpoch) >= wire.GetGeneration(current.Epoch)
		for _, reported := range response.Memberships {
			if index := newest[reported.GroupId].GetIndex(); reported.Index > index || reported.Index == index && reported.IsCurrent {
				newest[reported.GroupId] = reported
			}
		}
		return nil
	})
	return newest, frozenNodes, err
}
