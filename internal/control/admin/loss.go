package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/broadcast"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/wire"
)

const (
	probeTimeout   = 500 * time.Millisecond
	declareTimeout = 6 * time.Second

	lossWarning = "The nodes are removed for good, and their directories must never be started again. Each group continues from its most " +
		"up-to-date survivor, so every survivor must be running. A group whose lost voters formed a quorum may lose acknowledged changes: " +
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
	response := api.DeclareLostResponse{Warning: lossWarning, IsApplied: request.Confirm}
	response.Groups, err = c.listAffectedGroups(nodeIDs)
	if err != nil || !request.Confirm {
		return http.StatusOK, response, err
	}
	// Without a leader, this node may be on the minority side of a partition, and the token may have been revoked on the other.
	if c.leader == nil && !c.credentials.VerifyLossDeclaration(c.token, request.Nodes, request.Signature) {
		return 0, nil, &httpError{http.StatusForbidden, "signature_required", "the root group has no leader to confirm the token, and signature is absent or not from " +
			"this cluster's authority; run `certkv group declare-lost` with --dir set to the directory that holds authority.json"}
	}
	if err := c.applyLoss(nodeIDs, response.Groups); err != nil {
		return 0, nil, &httpError{http.StatusGatewayTimeout, "outcome_unknown", fmt.Sprintf("the declaration is incomplete; start every survivor and repeat it: %v", err)}
	}
	return http.StatusOK, response, nil
}

// findLostNodes accepts removed nodes too, and refuses a node that still answers.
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
	ctx, cancel := context.WithTimeout(c.Context(), probeTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		nodeID := byName[name]
		nodeIDs = append(nodeIDs, nodeID)
		probes.Go(func() error {
			if nodeID == 0 {
				return &httpError{http.StatusNotFound, "node_not_found", fmt.Sprintf("node %q is not a control node of this cluster", name)}
			}
			if _, err := wire.WatchMap.Call(ctx, c.router.Client, c.state.Map.GetTarget(nodeID), &wire.WatchMapRequest{KnownEpoch: c.state.Map.Epoch}); err == nil {
				return root.Refuse(root.ReasonConflict, "node %s still answers; stop it first", name)
			}
			return nil
		})
	}
	return nodeIDs, probes.Wait()
}

func (c *call) listAffectedGroups(nodeIDs []uint32) ([]api.AffectedGroup, error) {
	affected := []api.AffectedGroup{}
	for index := range len(c.state.Map.Groups) {
		group := c.state.Map.Groups[uint32(index+1)]
		var lost, survivors []uint32
		for _, nodeID := range root.ListReplicaNodes(group.ReplicaIds) {
			if slices.Contains(nodeIDs, nodeID) {
				lost = append(lost, nodeID)
			} else {
				survivors = append(survivors, nodeID)
			}
		}
		if len(survivors) == 0 {
			return nil, root.Refuse(root.ReasonConflict, "group %d has no replica outside the nodes %v", group.Id, c.listNodeNames(lost))
		}
		if len(lost) > 0 {
			affected = append(affected, api.AffectedGroup{
				ID: group.Id, Kind: getGroupKind(group.Id), Lost: c.listNodeNames(lost), Survivors: c.listNodeNames(survivors),
				MayLoseWrites: len(lost) > len(group.Voters)/2,
			})
		}
	}
	return affected, nil
}

// applyLoss pauses collection before any index group can forget a reference. A group that still has a
// leader needs no declaration: it replaces its removed voters by consensus.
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
			if _, err := broadcast.Call(c.Context(), c.router, rootOnly, wire.DeclareLost, declareTimeout, buildRequest); err != nil {
				return err
			}
		}
	}
	if _, err := broadcast.Call(c.Context(), c.router, rootOnly, wire.RecordLoss, declareTimeout, buildRequest); err != nil {
		return err
	}
	for index, stats := range c.fetchGroupStats(groupIDs) {
		if stats == nil {
			leaderless = append(leaderless, groupIDs[index])
		}
	}
	_, err := broadcast.Call(c.Context(), c.router, leaderless, wire.DeclareLost, declareTimeout, buildRequest)
	return err
}
