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
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const membershipBarrierTimeout = 500 * time.Millisecond

func (n *controlNode) listMemberships(ctx context.Context, _ *rpc.Incoming, _ *wire.Empty) (*wire.ListMembershipsResponse, error) {
	return ListMemberships(ctx, pace.SystemRuntime{}, n.host, (*consensus.Replica).WaitForReadBarrier), nil
}

// ListMemberships returns the voters that each index replica of host knows.
func ListMemberships(ctx context.Context, runtime pace.Runtime, host *consensus.Host,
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
			IsCurrent: err == nil && !status.HasPendingChange && len(status.Membership.Outgoing) == 0,
		}
	})
	return &wire.ListMembershipsResponse{Memberships: memberships}
}

// adoptGroups corrects the map after the root group may have lost the creation of an index group or a change of its
// voters. It returns nil once every control node has answered and every group is confirmed.
func (l *LeaderTerm) adoptGroups(ctx context.Context) error {
	newest, err := l.surveyMemberships(ctx)
	for _, groupID := range slices.Sorted(maps.Keys(newest)) {
		reported, known := newest[groupID], l.GetState().Map.Groups[groupID]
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

// surveyMemberships returns the newest membership of each group among the control nodes that answered.
func (l *LeaderTerm) surveyMemberships(ctx context.Context) (map[uint32]*wire.ReplicaMembership, error) {
	current, newest := l.GetState().Map, map[uint32]*wire.ReplicaMembership{}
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
		for _, reported := range response.Memberships {
			if index := newest[reported.GroupId].GetIndex(); reported.Index > index || reported.Index == index && reported.IsCurrent {
				newest[reported.GroupId] = reported
			}
		}
		return nil
	})
	return newest, err
}
