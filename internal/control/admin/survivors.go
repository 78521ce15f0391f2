package admin

import (
	"context"
	"slices"
	"sync"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// membershipReports has the reports of one group's replicas, by node id.
type membershipReports map[uint32]*wire.ReplicaMembership

// fetchMemberships asks the remaining nodes of the groups without a leader, and returns their reports by group id.
func (c *call) fetchMemberships(groups []api.Group, lostNodeIDs []uint32) map[uint32]membershipReports {
	current, reports := c.state.Map, map[uint32]membershipReports{}
	var nodeIDs []uint32
	for groupID, group := range current.Groups {
		if !hasLeader(groups, groupID) {
			nodeIDs = append(nodeIDs, root.ListReplicaNodes(group.ReplicaIds)...)
		}
	}
	slices.Sort(nodeIDs)
	nodeIDs = slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID uint32) bool {
		return slices.Contains(lostNodeIDs, nodeID) || current.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_REMOVED
	})
	var mutex sync.Mutex
	// A node that does not answer is no survivor.
	_ = pace.CallAll(c.Context(), pace.SystemRuntime{}, membershipTimeout, nodeIDs, func(ctx context.Context, nodeID uint32) error {
		response, err := wire.ListMemberships.Call(ctx, c.router.Client, current.GetTarget(nodeID), &wire.Empty{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, reported := range response.GetMemberships() {
			if reports[reported.GroupId] == nil {
				reports[reported.GroupId] = membershipReports{}
			}
			reports[reported.GroupId][nodeID] = reported
		}
		return err
	})
	return reports
}

// listSurvivors returns the voters of the newest membership that hold a state of the group. The map cannot tell, because
// it also names replicas that no leader has added. A group cannot continue from leaving voters alone.
func (r membershipReports) listSurvivors() (nodeIDs []uint32) {
	var newest *wire.ReplicaMembership
	for _, reported := range r {
		if reported.Index > newest.GetIndex() {
			newest = reported
		}
	}
	hasRemainingVoter := false
	for _, nodeID := range root.ListReplicaNodes(newest.GetVoters()) {
		hasRemainingVoter = hasRemainingVoter || r[nodeID] != nil && root.FindReplica(newest.LeavingVoters, nodeID) == 0
		if r[nodeID].GetIndex() > 0 {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	if !hasRemainingVoter {
		return nil
	}
	return nodeIDs
}
