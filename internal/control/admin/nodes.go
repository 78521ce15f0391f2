package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// confirmationTimeout ends a removal's wait before the gateway's deadline. The passes continue for the next attempt.
	confirmationTimeout      = 6 * time.Second
	confirmationPollInterval = 100 * time.Millisecond
)

func (c *call) findNode(name string) (*wire.Node, error) {
	if node := c.state.FindNode(name); node != nil {
		return node, nil
	}
	return nil, &httpError{http.StatusNotFound, "node_not_found", fmt.Sprintf("node %q is not in the cluster", name)}
}

func (c *call) updateNodes(update *root.UpdateNodes) (int, any, error) {
	return http.StatusNoContent, nil, c.propose(&root.Command{Kind: &root.Command_UpdateNodes{UpdateNodes: update}})
}

func drainNode(c *call) (int, any, error) {
	request := api.DrainRequest{Enabled: true}
	node, err := c.findNode(c.PathValue("name"))
	if err = cmp.Or(err, c.decodeBody(&request)); err != nil {
		return 0, nil, err
	}
	if node.Role == wire.Role_ROLE_GATEWAY {
		return 0, nil, root.Refuse(root.ReasonInvalid, "node %s is a gateway, which holds nothing to drain", node.Name)
	}
	if request.Enabled && !node.IsDraining {
		if err := root.CheckDrain(c.state.Map, node); err != nil {
			return 0, nil, err
		}
	}
	// Concurrent drains each pass the check above, so the state machine repeats it.
	return c.updateNodes(&root.UpdateNodes{NodeIds: []uint32{node.Id}, IsDraining: &request.Enabled, IsDrainChecked: true})
}

func setMaintenance(c *call) (int, any, error) {
	request := api.MaintenanceRequest{Enabled: true}
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	if (request.Node == "") == (request.Domain == "") {
		return 0, nil, root.Refuse(root.ReasonInvalid, "node is %q and domain is %q; expected exactly one of them", request.Node, request.Domain)
	}
	var nodeIDs []uint32
	for _, node := range c.state.Map.Nodes {
		if node.State != wire.NodeState_NODE_STATE_REMOVED && (node.Name == request.Node || node.Domain == request.Domain) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	if len(nodeIDs) == 0 {
		return 0, nil, &httpError{http.StatusNotFound, "node_not_found", fmt.Sprintf("no node has the name or domain %q", request.Node+request.Domain)}
	}
	return c.updateNodes(&root.UpdateNodes{NodeIds: nodeIDs, IsInMaintenance: &request.Enabled})
}

func allowMove(c *call) (int, any, error) {
	var request api.AllowMoveRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	if request.All == (len(request.Nodes) > 0) {
		return 0, nil, root.Refuse(root.ReasonInvalid, "nodes is %q and all is %t; expected exactly one of them", request.Nodes, request.All)
	}
	var nodeIDs []uint32
	if request.All {
		nodeIDs = c.listNodeIDs(wire.Role_ROLE_STORAGE)
	}
	for _, name := range request.Nodes {
		node, err := c.findNode(name)
		if err != nil {
			return 0, nil, err
		}
		if node.Role != wire.Role_ROLE_STORAGE {
			return 0, nil, root.Refuse(root.ReasonInvalid, "node %s is no storage node, so its move needs no permission", name)
		}
		nodeIDs = append(nodeIDs, node.Id)
	}
	if !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return 0, nil, root.Refuse(root.ReasonConflict, "feature level is %d, at which a storage node with its current directory moves without permission",
			c.state.Map.Settings.GetFeatureLevel())
	}
	if !c.canRevokeTokens() { // A repetition would take an epoch, and restored disks could overtake the newest ones.
		isAllowed := func(nodeID uint32) bool {
			node := c.state.Map.Nodes[nodeID]
			return node.MoveAllowedUntilMs > c.state.Header.ClockMs && (node.MovedMs == 0 || !c.state.AwaitsMoveApprovals())
		}
		nodeIDs = slices.DeleteFunc(nodeIDs, isAllowed)
		if len(nodeIDs) == 0 {
			return http.StatusNoContent, nil, nil
		}
	}
	return c.updateNodes(&root.UpdateNodes{NodeIds: nodeIDs, AllowsMove: true})
}

// removeNode succeeds when it is repeated, because names are never reused.
func removeNode(c *call) (int, any, error) {
	node, err := c.findNode(c.PathValue("name"))
	if err == nil {
		err = c.proposeRemoval(node)
	} else if c.URL.Query().Has("node_id") {
		err = c.proposeUnregisteredRemoval()
	}
	for _, recorded := range c.state.Map.Nodes {
		if recorded.Name == c.PathValue("name") && recorded.State == wire.NodeState_NODE_STATE_REMOVED {
			return http.StatusNoContent, nil, nil
		}
	}
	return 0, nil, err
}

// proposeUnregisteredRemoval takes the identity from the query, because only the authority knows it.
func (c *call) proposeUnregisteredRemoval() error {
	query, clusterID := c.URL.Query(), c.credentials.Identity.ClusterID.String()
	nodeID, err := strconv.ParseUint(query.Get("node_id"), 10, 32)
	switch {
	case err != nil || nodeID == 0:
		return root.Refuse(root.ReasonInvalid, "node_id is %q; expected a positive integer", query.Get("node_id"))
	case query.Get("cluster_id") != clusterID:
		return root.Refuse(root.ReasonInvalid, "cluster_id is %q; expected %s, so the authority belongs to another cluster", query.Get("cluster_id"), clusterID)
	}
	removal := &root.RemoveNode{NodeId: uint32(nodeID), UnregisteredName: c.PathValue("name")}
	return c.propose(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: removal}})
}

func (c *call) proposeRemoval(node *wire.Node) error {
	// The removal closes the gateway's connections, so it would lose the response. After 503, clients try another.
	if node.Id == c.gatewayID {
		return &httpError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("gateway %s cannot remove itself; send the request to another gateway", node.Name)}
	}
	isForced := c.URL.Query().Get("force") == "true"
	if !isForced {
		if err := c.waitUntilRemovable(node); err != nil {
			return err
		}
	}
	if err := c.checkGroupsHaveLeaders(node); err != nil {
		return err
	}
	if !isForced {
		if err := c.replaceNeededVoter(node); err != nil {
			return err
		}
	}
	return c.propose(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: node.Id}}})
}

// checkGroupsHaveLeaders refuses a voter of a leaderless group. Voters that are up may be unable to rejoin without it.
func (c *call) checkGroupsHaveLeaders(node *wire.Node) error {
	groupIDs := slices.DeleteFunc(c.state.Map.ListIndexGroups(), func(groupID uint32) bool {
		return root.FindReplica(c.state.Map.Groups[groupID].ReplicaIds, node.Id) == 0
	})
	if index := slices.Index(c.fetchGroupStats(groupIDs), nil); index >= 0 {
		return root.Refuse(root.ReasonConflict, "group %d has no leader, so node %s may have the only log with its latest writes; "+
			"start the group's voters, or run `certkv group declare-lost`", groupIDs[index], node.Name)
	}
	return nil
}

// waitUntilRemovable refuses a node that is up and holds data, or that may hold the last copy of a body.
func (c *call) waitUntilRemovable(node *wire.Node) error {
	for deadline := time.Now().Add(confirmationTimeout); ; {
		if err := c.checkStoppedOrDrained(node); err != nil {
			return err
		}
		switch check := c.leader.CheckRemoval(node.Id); {
		case check.DependentCount > 0:
			return root.Refuse(root.ReasonConflict, "node %s may hold the last copy of bodies in %d placement groups; start it, wait for their repair, or set force=true",
				node.Name, check.DependentCount)
		case check.PendingCount == 0:
			return nil
		case time.Now().After(deadline) || !pace.Sleep(c.Context(), confirmationPollInterval):
			return &httpError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf(
				"node %s was not removed: in %d of its placement groups, no other member has confirmed yet that it holds every body; the check continues, so repeat the request",
				node.Name, check.PendingCount)}
		}
	}
}

func (c *call) checkStoppedOrDrained(node *wire.Node) error {
	if !c.leader.GetState().Map.IsUp(node.Id) {
		return nil
	}
	for _, listed := range c.leader.BuildStatus().Nodes {
		if listed.Name == node.Name && listed.PlacementGroupCount+listed.ReplicaCount > 0 {
			return root.Refuse(root.ReasonConflict, "node %s is up and holds %d placement groups and %d replicas; drain or stop it first, or set force=true",
				node.Name, listed.PlacementGroupCount, listed.ReplicaCount)
		}
	}
	return nil
}
