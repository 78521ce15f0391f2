package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	declareTimeout = 6 * time.Second
	// membershipTimeout exceeds the time for which a replica without a leader tries its read barrier.
	membershipTimeout = 3 * time.Second

	lossWarning = "The nodes are removed for good, and exit if they are started again. Each group continues from its most " +
		"up-to-date survivor, so every survivor must be running. A group without a leader may lose acknowledged changes: " +
		"an index group its latest puts and deletes, and the root group its latest tenants, tokens and placements. " +
		"Garbage collection is paused until an operator resumes it."
)

// declareLost can be repeated after a failure at any step.
func declareLost(c *call) (int, any, error) {
	var request api.DeclareLostRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	nodeIDs, err := c.findLostNodes(request.Nodes)
	if err != nil {
		return 0, nil, err
	}
	silentIDs, err := c.probeNodes(nodeIDs)
	if err != nil {
		return 0, nil, err
	}
	response := api.DeclareLostResponse{Warning: lossWarning, IsApplied: request.Confirm}
	groups := c.fetchGroups()
	if rollbacks := strings.Join(c.listRollbacks(groups), "; "); rollbacks != "" {
		if c.leader != nil {
			return 0, nil, root.Refuse(root.ReasonConflict, "a rollback must be resolved first: %s", rollbacks)
		}
		response.Warning += " This may also accept a rollback: " + rollbacks // accept-rollback needs a leader.
	}
	response.Groups, err = c.listAffectedGroups(nodeIDs, groups)
	if err == nil {
		err = c.checkStoppedNodes(request, silentIDs, response.Groups)
	}
	if err != nil || !request.Confirm {
		return http.StatusOK, response, err
	}
	if err := c.checkAuthority(c.credentials.VerifyLossDeclaration(c.token, request.Nodes, request.Signature)); err != nil {
		return 0, nil, err
	}
	if epoch := c.state.Map.Epoch; epoch > root.MaxLossEpoch {
		return 0, nil, root.Refuse(root.ReasonConflict, "epoch is %d, and a loss can be declared only up to %d", epoch, uint64(root.MaxLossEpoch))
	}
	if err := c.applyLoss(nodeIDs, response.Groups); err != nil {
		return 0, nil, &httpError{http.StatusGatewayTimeout, "outcome_unknown", fmt.Sprintf("the declaration is incomplete; start every survivor and repeat it: %v", err)}
	}
	return http.StatusOK, response, nil
}

// findLostNodes accepts removed nodes too.
func (c *call) findLostNodes(names []string) (nodeIDs []uint32, err error) {
	byName := map[string]uint32{}
	for _, node := range c.state.Map.Nodes {
		if node.Role == wire.Role_ROLE_CONTROL {
			byName[node.Name] = node.Id
		}
	}
	if len(names) == 0 {
		return nil, root.Refuse(root.ReasonInvalid, "nodes is empty, expected the names of control nodes")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if byName[name] == 0 {
			return nil, &httpError{http.StatusNotFound, "node_not_found", fmt.Sprintf("node %q is not a control node of this cluster", name)}
		}
		nodeIDs = append(nodeIDs, byName[name])
	}
	return nodeIDs, nil
}

func (c *call) listAffectedGroups(nodeIDs []uint32, groups []api.Group) ([]api.AffectedGroup, error) {
	affected := []api.AffectedGroup{}
	getReports := sync.OnceValue(func() map[uint32]membershipReports { return c.fetchMemberships(groups, nodeIDs) })
	for _, groupID := range slices.Sorted(maps.Keys(c.state.Map.Groups)) {
		group := c.state.Map.Groups[groupID]
		var lost, survivors []uint32
		for _, nodeID := range root.ListReplicaNodes(group.ReplicaIds) {
			if slices.Contains(nodeIDs, nodeID) {
				lost = append(lost, nodeID)
			} else {
				survivors = append(survivors, nodeID)
			}
		}
		if len(lost) > 0 && groupID != clustermap.RootGroupID && !hasLeader(groups, groupID) {
			survivors = getReports()[groupID].listSurvivors()
		}
		if len(survivors) == 0 {
			return nil, root.Refuse(root.ReasonConflict, "group %d has no replica outside the nodes %v that is running and can continue it; "+
				"start more of the nodes %v on their disks, or salvage the group", group.Id, c.listNodeNames(lost), c.listNodeNames(root.ListReplicaNodes(group.ReplicaIds)))
		}
		if len(lost) > 0 {
			affected = append(affected, api.AffectedGroup{
				ID: group.Id, Kind: getGroupKind(group.Id), Lost: c.listNodeNames(lost), Survivors: c.listNodeNames(survivors),
				// Only a leader proves that the survivors have every committed entry, since their disks may be old or empty.
				MayLoseWrites: len(lost) > len(group.Voters)/2 || !hasLeader(groups, groupID),
			})
		}
	}
	return affected, nil
}

func hasLeader(groups []api.Group, groupID uint32) bool {
	return slices.ContainsFunc(groups, func(group api.Group) bool { return group.ID == groupID && group.Leader != "" })
}

// applyLoss pauses collection before any index group can forget a reference. A group that still has a
// leader needs no declaration: it replaces its removed voters by consensus. An attempt at each lost node
// would outlast the request, if they are silent.
func (c *call) applyLoss(nodeIDs []uint32, affected []api.AffectedGroup) error {
	buildRequest := func(groupID uint32) *wire.DeclareLostRequest {
		return &wire.DeclareLostRequest{GroupId: groupID, NodeIds: nodeIDs}
	}
	rootOnly := []uint32{clustermap.RootGroupID}
	var groupIDs, leaderless []uint32
	for _, group := range affected {
		if group.ID != clustermap.RootGroupID {
			groupIDs = append(groupIDs, group.ID)
		} else if c.leader == nil {
			if _, err := broadcast.Call(c.Context(), c.router, rootOnly, wire.DeclareLost, declareTimeout, buildRequest, nodeIDs...); err != nil {
				return err
			}
		}
	}
	if _, err := broadcast.Call(c.Context(), c.router, rootOnly, wire.RecordLoss, declareTimeout, buildRequest, nodeIDs...); err != nil {
		return err
	}
	for index, stats := range c.fetchGroupStats(groupIDs) {
		if stats == nil {
			leaderless = append(leaderless, groupIDs[index])
		}
	}
	_, err := broadcast.Call(c.Context(), c.router, leaderless, wire.DeclareLost, declareTimeout, buildRequest, nodeIDs...)
	return err
}
