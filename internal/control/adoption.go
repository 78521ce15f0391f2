package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	first, err := l.surveyMemberships(ctx)
	survey := first
	if first.needsAdoption() {
		// A node that froze its groups during the first survey may have changed their voters after another one's report.
		survey, err = l.surveyMemberships(ctx)
	}
	isComplete := err == nil
	for _, groupID := range slices.Sorted(maps.Keys(survey.reports)) {
		reported, known := survey.selectMembership(groupID), l.GetState().Map.Groups[groupID]
		if known == nil && !reported.IsCurrent && survey.hasEmptyVoter(reported) {
			err = errors.Join(err, fmt.Errorf("group %d must first drop its empty voters", groupID), l.dropEmptyVoters(ctx, survey, reported))
			continue
		}
		// Restored voters may have a leader of their own, while a silent node has the group's newer history.
		mayBeSuperseded := !isComplete && known.GetRequiredGeneration() != 0
		reported.IsCurrent, reported.LeavingVoters = reported.IsCurrent && !mayBeSuperseded && first.areVotersFrozen(reported.Voters), nil
		if known == nil || known.IsUnconfirmed && (reported.IsCurrent || isComplete && !slices.Equal(known.ReplicaIds, reported.Voters)) {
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

// dropEmptyVoters lets a forgotten group continue from the voters that still have it. The disks of the others were
// restored to a time before its creation, which is a part of the loss that the operator has accepted.
func (l *LeaderTerm) dropEmptyVoters(ctx context.Context, survey *membershipSurvey, reported *wire.ReplicaMembership) error {
	request := &wire.DeclareLostRequest{GroupId: reported.GroupId}
	var holders []uint32
	for _, nodeID := range root.ListReplicaNodes(reported.Voters) {
		if survey.reports[reported.GroupId][nodeID] != nil {
			holders = append(holders, nodeID)
		} else if survey.hasAnswered(nodeID) || survey.isRemoved(nodeID) {
			request.NodeIds = append(request.NodeIds, nodeID)
		}
	}
	return pace.CallAll(ctx, l.config.Runtime, broadcastTimeout, holders, func(ctx context.Context, nodeID uint32) error {
		return l.config.DeclareLost(ctx, nodeID, request)
	})
}
