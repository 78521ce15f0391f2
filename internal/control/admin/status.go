package admin

import (
	"cmp"
	"context"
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
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	groupStatsTimeout = 900 * time.Millisecond
	// slowLeaderTimeout exceeds the longest round trip at which a leader serves.
	slowLeaderTimeout = 1200 * time.Millisecond
)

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
		gateways := c.leader.ListGatewayStats()
		status.RefusedTenants, status.HotKeys = c.listRefusedTenants(gateways), c.listHotKeys(gateways)
	}
	groups := c.describeGroups(groupIDs, stats)
	status.Problems = append(status.Problems, c.listClockProblems(groupIDs, stats)...)
	status.NeedsTimeConfirmation = needsTimeConfirmation(stats)
	status.Groups, status.Settings, status.TenantCount = groups, describeSettings(c.state.Map.Settings), c.state.Tenants.CountActive()
	status.Problems = append(status.Problems, c.listHistoryProblems(groups)...)
	status.Problems = append(status.Problems, c.listRouteProblems()...)
	status.Problems = append(status.Problems, listSuspensions(groupIDs, stats)...)
	status.Problems = append(status.Problems, listVoterProblems(status)...)
	status.Problems = append(status.Problems, listAwaitedVoters(status)...)
	status.Health = status.AssessHealth()
	return status
}

// buildStaleStatus has no heartbeats. It probes the control and storage nodes, and knows the state of no gateway.
func (c *call) buildStaleStatus() *api.Status {
	controlIDs := c.listNodeIDs(wire.Role_ROLE_CONTROL)
	var answeringNames []string
	var probe sync.WaitGroup
	probe.Go(func() { answeringNames = c.listNodeNames(c.router.ProbeNodes(c.Context(), controlIDs)) })
	state, now := c.suspectSilentStorageNodes(), time.Now()
	probe.Wait()
	status := scheduler.New(state, now).BuildStatus(state, now)
	// The counts lack the faults that only heartbeats report, so they cannot show that no group is degraded.
	if status.IsStale = true; status.PlacementGroups.Degraded == 0 {
		status.UnknownFields = append(status.UnknownFields, api.FieldPlacementGroups)
	}
	status.Problems = append(status.Problems, c.router.Problems.ListMessages()...) // No heartbeat can carry them.
	for index := range status.Nodes {
		switch node := &status.Nodes[index]; {
		case slices.Contains(answeringNames, node.Name):
			node.State = api.NodeUp
		case node.Role == string(credentials.RoleControl):
			node.State = api.NodeSuspect
		case node.Role != string(credentials.RoleStorage) || node.State != api.NodeSuspect && node.State != api.NodeDead:
			node.State = api.NodeUnknown
		}
	}
	status.Problems = append(status.Problems, fmt.Sprintf("%d of %d control nodes answer; %s",
		len(answeringNames), len(controlIDs), routing.LeaderlessRemedy))
	return status
}

func (c *call) listNodeIDs(role wire.Role) (nodeIDs []uint32) {
	for nodeID, node := range c.state.Map.Nodes {
		if node.Role == role && node.State != wire.NodeState_NODE_STATE_REMOVED {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// suspectSilentStorageNodes returns a copy of the state in which no storage node is up unless it answers.
func (c *call) suspectSilentStorageNodes() *root.State {
	state, probed := *c.state, *c.state.Map
	state.Map, probed.Nodes = &probed, maps.Clone(probed.Nodes)
	var mutex sync.Mutex
	_ = pace.CallAll(c.Context(), pace.SystemRuntime{}, groupStatsTimeout, c.listNodeIDs(wire.Role_ROLE_STORAGE), func(ctx context.Context, nodeID uint32) error {
		if !c.state.Map.IsUp(nodeID) {
			return nil
		}
		_, err := wire.ProbeNodes.Call(ctx, c.router.Client, c.state.Map.GetTarget(nodeID), &wire.NodeList{})
		if err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			probed.Nodes[nodeID] = probed.Nodes[nodeID].CloneVT()
			probed.Nodes[nodeID].State = wire.NodeState_NODE_STATE_SUSPECT
		}
		return err
	})
	return &state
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
	buildRequest := func(groupID uint32) *wire.GetGroupStatsRequest { return &wire.GetGroupStatsRequest{GroupId: groupID} }
	responses, _ := broadcast.Call(c.Context(), c.router, groupIDs, wire.GetGroupStats, groupStatsTimeout, buildRequest)
	ctx, cancel := context.WithTimeout(c.Context(), slowLeaderTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for index, groupID := range groupIDs {
		if responses[index] == nil { // The attempts so far were short, so that they could pass a paused leader.
			calls.Go(func() {
				responses[index] = routing.CallReplicas(ctx, c.router, groupID, wire.GetGroupStats, buildRequest(groupID))
			})
		}
	}
	calls.Wait()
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
		group.IsRolledBack, group.UnmigratedKeyCount = stats.IsRolledBack, stats.UnmigratedKeyCount
		groups[group.ID] = group
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b api.Group) int { return cmp.Compare(a.ID, b.ID) })
}
