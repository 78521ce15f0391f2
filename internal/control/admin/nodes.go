package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
	"github.com/corvane/certkv/internal/wire"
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
		if err := scheduler.CheckDrain(c.state.Map, node); err != nil {
			return 0, nil, err
		}
	}
	return c.updateNodes(&root.UpdateNodes{NodeIds: []uint32{node.Id}, IsDraining: &request.Enabled})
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

// removeNode succeeds when it is repeated, because names are never reused.
func removeNode(c *call) (int, any, error) {
	node, err := c.findNode(c.PathValue("name"))
	if err == nil {
		err = c.proposeRemoval(node)
	}
	for _, recorded := range c.state.Map.Nodes {
		if recorded.Name == c.PathValue("name") && recorded.State == wire.NodeState_NODE_STATE_REMOVED {
			return http.StatusNoContent, nil, nil
		}
	}
	return 0, nil, err
}

func (c *call) proposeRemoval(node *wire.Node) error {
	// The removal closes the gateway's connections, so it would lose the response. After 503, clients try another.
	if node.Id == c.gatewayID {
		return &httpError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("gateway %s cannot remove itself; send the request to another gateway", node.Name)}
	}
	if c.URL.Query().Get("force") != "true" {
		if err := c.checkRemoval(node); err != nil {
			return err
		}
	}
	return c.propose(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: node.Id}}})
}

// checkRemoval refuses a node that is up and holds data, or that may hold the last copy of a body.
func (c *call) checkRemoval(node *wire.Node) error {
	nodes := c.leader.BuildStatus().Nodes
	index := slices.IndexFunc(nodes, func(listed api.Node) bool {
		return listed.Name == node.Name && listed.PlacementGroupCount+listed.ReplicaCount > 0
	})
	if index >= 0 && c.state.Map.IsUp(node.Id) {
		return root.Refuse(root.ReasonConflict, "node %s is up and holds %d placement groups and %d replicas; drain or stop it first, or set force=true",
			node.Name, nodes[index].PlacementGroupCount, nodes[index].ReplicaCount)
	}
	if count := c.leader.CountDependentGroups(node.Id); count > 0 {
		return root.Refuse(root.ReasonConflict, "node %s may hold the last copy of bodies in %d placement groups; start it, wait for their repair, or set force=true", node.Name, count)
	}
	return nil
}
