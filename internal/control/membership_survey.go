package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// membershipSurvey is what the control nodes of a map know of the index groups' voters.
type membershipSurvey struct {
	clusterMap *clustermap.Map
	// reports has the replicas with state, by group id and node id.
	reports map[uint32]map[uint32]*wire.ReplicaMembership
	// isFrozen has each node that answered, and whether it has stopped changing the voters of unconfirmed groups.
	isFrozen map[uint32]bool
}

// surveyMemberships also returns the survey if some nodes did not answer.
func (l *LeaderTerm) surveyMemberships(ctx context.Context) (*membershipSurvey, error) {
	current := l.GetState().Map
	survey := &membershipSurvey{current, map[uint32]map[uint32]*wire.ReplicaMembership{}, map[uint32]bool{}}
	var mutex sync.Mutex
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Nodes)), func(nodeID uint32) bool {
		return current.Nodes[nodeID].Role != wire.Role_ROLE_CONTROL || survey.isRemoved(nodeID)
	})
	return survey, pace.CallAll(ctx, l.config.Runtime, broadcastTimeout, nodeIDs, func(ctx context.Context, nodeID uint32) error {
		response, err := l.config.ListMemberships(ctx, nodeID)
		if err != nil {
			return fmt.Errorf("list the replicas of node %s: %w", current.Nodes[nodeID].Name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		survey.isFrozen[nodeID] = wire.GetRecoveryGeneration(response.SupervisedEpoch) >= wire.GetRecoveryGeneration(current.Epoch)
		for _, reported := range response.Memberships {
			if reported.Index == 0 {
				continue
			}
			if survey.reports[reported.GroupId] == nil {
				survey.reports[reported.GroupId] = map[uint32]*wire.ReplicaMembership{}
			}
			survey.reports[reported.GroupId][nodeID] = reported
		}
		return nil
	})
}

func (s *membershipSurvey) hasAnswered(nodeID uint32) bool {
	_, hasAnswered := s.isFrozen[nodeID]
	return hasAnswered
}

func (s *membershipSurvey) isRemoved(nodeID uint32) bool {
	return s.clusterMap.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_REMOVED
}

func (s *membershipSurvey) isEmpty(groupID, nodeID uint32) bool {
	return s.hasAnswered(nodeID) && s.reports[groupID][nodeID] == nil
}

func (s *membershipSurvey) hasEmptyVoter(reported *wire.ReplicaMembership) bool {
	return slices.ContainsFunc(root.ListReplicaNodes(reported.Voters), func(nodeID uint32) bool { return s.isEmpty(reported.GroupId, nodeID) })
}

func (s *membershipSurvey) needsAdoption() bool {
	for groupID := range s.reports {
		if known := s.clusterMap.Groups[groupID]; known == nil || known.IsUnconfirmed {
			return true
		}
	}
	return false
}

// areVotersFrozen reports whether no possible leader still pursues a change of the voters. The adoption deletes every
// other replica, also one that such a change has promoted meanwhile.
func (s *membershipSurvey) areVotersFrozen(voters []uint64) bool {
	return !slices.ContainsFunc(root.ListReplicaNodes(voters), func(nodeID uint32) bool { return !s.isFrozen[nodeID] && !s.isRemoved(nodeID) })
}

// selectMembership returns the group's newest membership. After an accepted rollback, it prefers that of a leader if
// the newest belongs to the discarded history.
func (s *membershipSurvey) selectMembership(groupID uint32) *wire.ReplicaMembership {
	var newest, led *wire.ReplicaMembership
	for _, nodeID := range slices.Sorted(maps.Keys(s.reports[groupID])) {
		reported := s.reports[groupID][nodeID]
		if reported.Index > newest.GetIndex() {
			newest = reported
		}
		if reported.IsCurrent && reported.Index > led.GetIndex() {
			led = reported
		}
	}
	isRestored := s.clusterMap.Groups[groupID].GetRequiredGeneration() != 0
	if led != nil && (led.Index == newest.Index || isRestored && !s.canElectLeader(newest, led)) {
		return led
	}
	return newest
}

// canElectLeader reports whether a majority of membership may have state, without the voters that follow rival.
func (s *membershipSurvey) canElectLeader(membership, rival *wire.ReplicaMembership) bool {
	remaining := slices.DeleteFunc(root.ListReplicaNodes(membership.Voters), func(nodeID uint32) bool {
		isGone := s.clusterMap.Nodes[nodeID] == nil || s.isRemoved(nodeID) // An operator cannot remove a node that the map lacks.
		return isGone || s.isEmpty(membership.GroupId, nodeID) || s.reports[membership.GroupId][nodeID].GetIndex() == rival.Index
	})
	return len(remaining) > len(membership.Voters)/2
}
