package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// replaceNeededVoter drains a node before its removal if a restart of another voter would wait for it. After the
// removal it could not start again, and a group without a leader cannot replace it.
func (c *call) replaceNeededVoter(node *wire.Node) error {
	for deadline := time.Now().Add(confirmationTimeout); ; {
		current := c.leader.GetState().Map
		groupIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Groups)), func(groupID uint32) bool {
			return !needsVoterUntilReplaced(current, current.Groups[groupID], node)
		})
		if len(groupIDs) == 0 {
			return nil
		}
		if !current.Nodes[node.Id].IsDraining {
			// A later attempt skips the drain, so it must not take the removal's request id from c.propose.
			drain := &root.Command_UpdateNodes{UpdateNodes: &root.UpdateNodes{NodeIds: []uint32{node.Id}, IsDraining: new(true)}}
			if err := c.leader.Propose(c.Context(), &root.Command{RequestId: c.deriveID("drain id"), Kind: drain}); err != nil {
				return err
			}
		}
		if time.Now().After(deadline) || !pace.Sleep(c.Context(), confirmationPollInterval) {
			return &httpError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf(
				"node %s was not removed: groups %v need it if another voter restarts before its successor has joined; it is being drained, so repeat the request",
				node.Name, groupIDs)}
		}
	}
}

// needsVoterUntilReplaced is false if no successor is up or joining, because only the removal then takes node out of group.
func needsVoterUntilReplaced(current *clustermap.Map, group *wire.Group, node *wire.Node) bool {
	voters := root.ListReplicaNodes(group.Voters)
	if group.Phase == wire.GroupPhase_GROUP_PHASE_CHANGING {
		voters = root.ListReplicaNodes(group.StableVoters)
	}
	if group.Phase == wire.GroupPhase_GROUP_PHASE_CREATING || !slices.Contains(voters, node.Id) {
		return false
	}
	upCount, otherDomains := 0, map[string]bool{}
	for _, nodeID := range voters {
		if nodeID != node.Id {
			otherDomains[current.Nodes[nodeID].Domain] = true
			if current.IsUp(nodeID) {
				upCount++
			}
		}
	}
	rejoinQuorum := (len(voters) + 1) / 2
	return upCount <= rejoinQuorum && slices.ContainsFunc(slices.Collect(maps.Values(current.Nodes)), func(successor *wire.Node) bool {
		isJoining := root.FindReplica(group.Voters, successor.Id) != 0 && successor.State != wire.NodeState_NODE_STATE_REMOVED
		isCandidate := successor.Role == wire.Role_ROLE_CONTROL && current.IsUp(successor.Id) && !successor.IsDraining && !successor.IsInMaintenance
		return (isJoining || isCandidate) && successor.Id != node.Id && !otherDomains[successor.Domain]
	})
}

// listAwaitedVoters names the voters that are down or removed in groups without a leader. A voter that has restarted
// waits for them even if a majority runs.
func listAwaitedVoters(status *api.Status) []string {
	var groupIDs []uint32
	var names []string
	for _, group := range status.Groups {
		awaited := slices.DeleteFunc(slices.Clone(group.Voters), func(name string) bool { return !status.IsNodeDown(name) })
		if group.Leader == "" && !group.IsCreating && len(awaited) > 0 {
			groupIDs, names = append(groupIDs, group.ID), append(names, awaited...)
		}
	}
	if len(groupIDs) == 0 {
		return nil
	}
	slices.Sort(names)
	return []string{fmt.Sprintf("groups %v wait for their voters %v, which are down or removed; start them, or if they cannot return, run `certkv group declare-lost`",
		groupIDs, slices.Compact(names))}
}
