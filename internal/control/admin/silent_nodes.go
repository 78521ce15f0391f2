package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const nodeProbeTimeout = 2 * routing.ProbeTimeout

// probeNodes fails if one of the control nodes lostIDs answers any control or storage node, because a partition may hide
// it from some of them. It returns the storage nodes and gateways that do not answer.
func (c *call) probeNodes(lostIDs []uint32) (silentIDs []uint32, err error) {
	ctx, cancel := context.WithTimeout(c.Context(), nodeProbeTimeout)
	defer cancel()
	current := c.state.Map
	checkAnswers := func(answering []uint32, observer string) error {
		if len(answering) == 0 {
			return nil
		}
		return root.Refuse(root.ReasonConflict, "node %s still answers %s; stop it first", current.Nodes[answering[0]].GetName(), observer)
	}
	var probes errgroup.Group
	var mutex sync.Mutex
	probes.Go(func() error { return checkAnswers(c.router.ProbeNodes(ctx, lostIDs), "a control node") })
	for _, nodeID := range slices.Concat(c.listNodeIDs(wire.Role_ROLE_CONTROL), c.listNodeIDs(wire.Role_ROLE_STORAGE)) {
		probes.Go(func() error {
			response, err := wire.ProbeNodes.Call(ctx, c.router.Client, current.GetTarget(nodeID), &wire.NodeList{NodeIds: lostIDs})
			if err != nil && current.Nodes[nodeID].Role == wire.Role_ROLE_STORAGE {
				mutex.Lock()
				defer mutex.Unlock()
				silentIDs = append(silentIDs, nodeID)
			}
			return checkAnswers(response.GetNodeIds(), current.Nodes[nodeID].Name)
		})
	}
	isCaller := func(nodeID uint32) bool { return nodeID == c.gatewayID }
	silentGatewayIDs := c.probeGateways(ctx, slices.DeleteFunc(c.listNodeIDs(wire.Role_ROLE_GATEWAY), isCaller))
	err = probes.Wait()
	return append(silentIDs, silentGatewayIDs...), err
}

// checkStoppedNodes refuses a declaration while silent nodes could acknowledge writes together with the declared ones,
// unless the operator names them as stopped. Silence does not tell a stopped node from a partitioned one.
func (c *call) checkStoppedNodes(request api.DeclareLostRequest, silentIDs []uint32, groups []api.AffectedGroup) error {
	for _, name := range request.StoppedNodes {
		node, err := c.findNode(name)
		if err != nil {
			return err
		}
		if node.Role == wire.Role_ROLE_CONTROL {
			return root.Refuse(root.ReasonInvalid, "stopped_nodes has the control node %s, expected storage nodes and gateways", name)
		}
	}
	if !slices.ContainsFunc(groups, func(group api.AffectedGroup) bool { return group.MayLoseWrites }) {
		return nil // The declared nodes can commit nothing by themselves.
	}
	required := c.listNodeNames(listPossibleWriters(c.state.Map, silentIDs))
	unnamed := slices.DeleteFunc(required, func(name string) bool { return slices.Contains(request.StoppedNodes, name) })
	if len(unnamed) == 0 {
		return nil
	}
	slices.Sort(unnamed)
	stopped := slices.Compact(slices.Sorted(slices.Values(slices.Concat(request.StoppedNodes, unnamed))))
	return &httpError{http.StatusConflict, api.CodeNodesSilent, fmt.Sprintf(
		"the nodes %s do not answer; if they run behind a partition with the declared nodes, the writes that they acknowledge are lost. "+
			"Start them, or make sure that they and the declared nodes are stopped, and run: certkv group declare-lost %s --stopped %s",
		strings.Join(unnamed, ", "), strings.Join(request.Nodes, " "), strings.Join(stopped, ","))}
}

// listPossibleWriters returns the gateways of silentIDs, one of which suffices for a delete, and its storage nodes if
// they span enough domains for the receipts of a put. Every node that answers learns of the declaration.
func listPossibleWriters(current *clustermap.Map, silentIDs []uint32) []uint32 {
	isStorage := func(nodeID uint32) bool { return current.Nodes[nodeID].Role == wire.Role_ROLE_STORAGE }
	domains := map[string]bool{}
	for _, nodeID := range silentIDs {
		if isStorage(nodeID) {
			domains[current.Nodes[nodeID].Domain] = true
		}
	}
	if body.Replication.IsDurable(len(domains)) {
		return silentIDs
	}
	return slices.DeleteFunc(slices.Clone(silentIDs), isStorage)
}
