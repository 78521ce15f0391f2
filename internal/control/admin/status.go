package admin

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const groupStatsTimeout = 900 * time.Millisecond

func getStatus(c *call) (int, any, error) { return http.StatusOK, c.buildStatus(), nil }

func (c *call) buildStatus() *api.Status {
	groupIDs := c.state.Map.ListIndexGroups()
	var stats []*wire.GetGroupStatsResponse
	var fetch sync.WaitGroup
	fetch.Go(func() { stats = c.fetchGroupStats(groupIDs) })
	var status *api.Status
	if c.leader == nil {
		status = c.buildStaleStatus()
	}
	fetch.Wait()
	if c.leader != nil {
		status = c.leader.BuildStatus()
		status.BusiestTenants = c.listBusiestTenants()
	}
	groups := c.describeGroups(groupIDs, stats)
	status.Problems = append(status.Problems, c.listClockProblems(groupIDs, stats)...)
	status.Groups, status.Settings, status.TenantCount = groups, describeSettings(c.state.Map.Settings), c.state.Tenants.CountActive()
	status.Problems = append(status.Problems, c.listHistoryProblems(groups)...)
	status.Problems = append(status.Problems, c.listRouteProblems()...)
	status.Problems = append(status.Problems, listSuspensions(groupIDs, stats)...)
	status.Problems = append(status.Problems, listVoterProblems(status)...)
	status.Problems = append(status.Problems, listAwaitedVoters(status)...)
	status.Health = status.AssessHealth()
	return status
}

// buildStaleStatus has no heartbeats. It probes the control nodes, and knows the state of no other node.
func (c *call) buildStaleStatus() *api.Status {
	now := time.Now()
	status := scheduler.New(c.state, now).BuildStatus(c.state, now)
	status.IsStale, status.UnknownFields = true, append(status.UnknownFields, api.FieldPlacementGroups)
	status.Problems = append(status.Problems, c.router.Problems.ListMessages()...) // No heartbeat can carry them.
	var controlIDs []uint32
	for nodeID, node := range c.state.Map.Nodes {
		if node.Role == wire.Role_ROLE_CONTROL && node.State != wire.NodeState_NODE_STATE_REMOVED {
			controlIDs = append(controlIDs, nodeID)
		}
	}
	answeringNames := c.listNodeNames(c.router.ProbeNodes(c.Context(), controlIDs))
	for index := range status.Nodes {
		switch node := &status.Nodes[index]; {
		case slices.Contains(answeringNames, node.Name):
			node.State = api.NodeUp
		case node.Role == string(credentials.RoleControl):
			node.State = api.NodeSuspect
		default:
			node.State = api.NodeUnknown
		}
	}
	status.Problems = append(status.Problems, fmt.Sprintf("%d of %d control nodes answer; %s",
		len(answeringNames), len(controlIDs), routing.LeaderlessRemedy))
	return status
}

func (c *call) listNodeNames(nodeIDs []uint32) []string {
	names := make([]string, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		names[index] = c.state.Map.Nodes[nodeID].GetName()
	}
	return names
}

func getGroupKind(groupID uint32) string {
	if groupID == clustermap.RootGroupID {
		return api.GroupRoot
	}
	return api.GroupIndex
}

func (c *call) describeGroup(groupID uint32, voters []uint64) api.Group {
	return api.Group{
		ID: groupID, Kind: getGroupKind(groupID), Voters: c.listNodeNames(root.ListReplicaNodes(voters)),
		IsCreating: c.state.Map.Groups[groupID].GetPhase() == wire.GroupPhase_GROUP_PHASE_CREATING,
	}
}

// fetchGroupStats returns nil for each group whose leader did not answer.
func (c *call) fetchGroupStats(groupIDs []uint32) []*wire.GetGroupStatsResponse {
	responses, _ := broadcast.Call(c.Context(), c.router, groupIDs, wire.GetGroupStats, groupStatsTimeout, func(groupID uint32) *wire.GetGroupStatsRequest {
		return &wire.GetGroupStatsRequest{GroupId: groupID}
	})
	return responses
}

// describeGroups lists the voters that each leader reports, and every replica of the map where none answered.
// The map's voters are only a target, which a group without a leader cannot reach.
func (c *call) describeGroups(groupIDs []uint32, allStats []*wire.GetGroupStatsResponse) []api.Group {
	current := c.state.Map
	groups := map[uint32]api.Group{}
	for groupID, group := range current.Groups {
		groups[groupID] = c.describeGroup(groupID, group.ReplicaIds)
	}
	if c.leader != nil {
		nodeID, voters := c.leader.GetMembership()
		group := c.describeGroup(clustermap.RootGroupID, voters)
		group.Leader = current.Nodes[nodeID].GetName()
		groups[group.ID] = group
	}
	for index, stats := range allStats {
		if stats == nil {
			continue
		}
		group := c.describeGroup(groupIDs[index], stats.Voters)
		group.Leader = current.Nodes[c.router.GetLeader(group.ID).NodeID].GetName()
		group.KeyCount, group.ValueBytes, group.ReadsPerSecond, group.WritesPerSecond = stats.KeyCount, stats.ValueBytes, stats.ReadsPerSecond, stats.WritesPerSecond
		group.IsRolledBack = stats.IsRolledBack
		groups[group.ID] = group
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b api.Group) int { return cmp.Compare(a.ID, b.ID) })
}
