package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const membershipBarrierTimeout = 500 * time.Millisecond

func (n *controlNode) listMemberships(ctx context.Context, _ *rpc.Incoming, _ *wire.Empty) (*wire.ListMembershipsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, membershipBarrierTimeout)
	defer cancel()
	response := &wire.ListMembershipsResponse{}
	var barriers sync.WaitGroup
	for _, stored := range n.host.ListReplicas() {
		replica := n.host.Replica(stored.GroupID)
		if replica == nil || stored.GroupID == clustermap.RootGroupID {
			continue
		}
		reported := &wire.ReplicaMembership{GroupId: stored.GroupID}
		response.Memberships = append(response.Memberships, reported)
		barriers.Go(func() {
			err := replica.WaitForReadBarrier(ctx)
			status := replica.Status()
			reported.Index, reported.Voters = status.Membership.Index, status.Membership.ListVoters()
			reported.IsCurrent = err == nil && !status.HasPendingChange && len(status.Membership.Outgoing) == 0
		})
	}
	barriers.Wait()
	return response, nil
}

// adoptGroups corrects the map after the root group may have lost the creation of an index group or a change of its
// voters. It returns nil once every control node has answered and every group is confirmed.
func (l *leader) adoptGroups(ctx context.Context) error {
	newest, err := l.surveyMemberships(ctx)
	for groupID, reported := range newest {
		known := l.GetState().Map.Groups[groupID]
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
func (l *leader) surveyMemberships(ctx context.Context) (map[uint32]*wire.ReplicaMembership, error) {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	current, newest := l.GetState().Map, map[uint32]*wire.ReplicaMembership{}
	var mutex sync.Mutex
	var calls errgroup.Group
	for _, member := range current.Nodes {
		if member.Role != wire.Role_ROLE_CONTROL || member.State == wire.NodeState_NODE_STATE_REMOVED {
			continue
		}
		calls.Go(func() error {
			response, err := wire.ListMemberships.Call(ctx, l.node.Client, current.GetTarget(member.Id), &wire.Empty{})
			if err != nil {
				return fmt.Errorf("list the replicas of node %s: %w", member.Name, err)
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
	}
	err := calls.Wait()
	return newest, err
}
