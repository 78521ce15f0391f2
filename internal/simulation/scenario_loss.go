package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// runDeclareLost destroys a majority of a group's voters while the others lag. Acknowledged writes may be lost, so
// the history is checked up to the loss. Afterwards no version is reused, and no surviving head loses its body.
func (w *world) runDeclareLost() {
	initial, voters := w.oracle.root.Map, w.listVoterNodes(w.pickGroup())
	lost, survivors := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	w.splitNetwork(survivors, w.nodes)
	drain := &root.UpdateNodes{NodeIds: []uint32{pickElement(w, w.listNodes(wire.Role_ROLE_STORAGE)).id}, IsDraining: new(true)}
	w.runLoad(3 * time.Second)
	w.submitCommand(&root.Command{Kind: &root.Command_UpdateNodes{UpdateNodes: drain}})
	w.runLoad(w.drawDuration(8 * time.Second))
	for _, group := range w.oracle.root.Map.Groups {
		isSurvivor := func(nodeID uint32) bool { return !slices.Contains(lost, w.getNode(nodeID)) }
		if !slices.ContainsFunc(root.ListReplicaNodes(initial.Groups[group.Id].Voters), isSurvivor) || !slices.ContainsFunc(root.ListReplicaNodes(group.Voters), isSurvivor) {
			return // The command refuses to give up all voters of a group.
		}
	}
	var lostIDs []uint32
	for _, n := range lost {
		w.recordEvent("fault: node destroyed", "name", n.name)
		w.crashNode(n, true)
		lostIDs, n.isRetired = append(lostIDs, n.id), true
	}
	w.healNetwork()
	w.RunFor(settleTime)
	w.checkHistory()
	w.history.isClosed, w.faults.hasLostHistory = true, true
	stored := w.listStoredBodies()
	if w.declareLost(lostIDs) {
		w.runCheck(ControlHistory, func(c *clientProcess) error { return c.verifyRecovery(stored) })
	}
}

func (w *world) listStoredBodies() map[body.StorageID]bool {
	stored := map[body.StorageID]bool{}
	for _, n := range w.nodes {
		maps.Copy(stored, n.copies)
	}
	return stored
}

// declareLost repeats the steps of the admin command, and reports whether the routes were repaired.
func (w *world) declareLost(nodeIDs []uint32) bool {
	for deadline := w.Now().Add(convergenceTimeout); w.Now().Before(deadline); w.RunFor(5 * time.Second) {
		groupIDs, move := w.oracle.root.Map.ListIndexGroups(), decodeMoveRecord(w.oracle.root)
		if slices.ContainsFunc(nodeIDs, func(nodeID uint32) bool {
			return w.oracle.root.Map.Nodes[nodeID].State != wire.NodeState_NODE_STATE_REMOVED
		}) {
			groupIDs = []uint32{clustermap.RootGroupID}
			w.submitCommand(root.NewLossCommand(nodeIDs))
		} else if move.IsFinished || len(move.UnownedSpans) > 0 {
			w.RunFor(scenarioTimeout) // A group that applies its loss entry twice needs a second repair.
			return true
		}
		for _, groupID := range slices.DeleteFunc(groupIDs, func(groupID uint32) bool { return w.findLeader(groupID) != nil }) {
			for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
				if n.process != nil && n.process.control.host.Replica(groupID) != nil {
					w.recordEvent("operator: declare-lost", "group_id", groupID, "error", n.process.control.host.Replica(groupID).DeclareLost(nodeIDs))
				}
			}
		}
	}
	w.reportViolation(Convergence, "the routes are not repaired %s after the loss of nodes %v\ngroups: %v", convergenceTimeout, nodeIDs, w.oracle.root.Map.Groups)
	return false
}

// verifyRecovery takes the bodies that had a copy before the declaration.
func (c *clientProcess) verifyRecovery(stored map[body.StorageID]bool) error {
	c.submitCommand(&root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: &root.UpdateSettings{IsCollectionPaused: new(false)}}})
	c.sleepFor(scenarioTimeout)
	unowned, remaining := keyspan.Set(decodeMoveRecord(c.oracle.root).UnownedSpans), c.listStoredBodies()
	for _, key := range c.history.keys {
		if unowned.Overlaps(&wire.Span{Start: key, End: append(slices.Clone(key), 0)}) {
			continue
		}
		head, err := c.executeGet(key, false)
		if err != nil {
			return fmt.Errorf("key %q is unavailable after the route repair: %w", key, err)
		}
		if head != nil && stored[head.GetBodyRef().StorageID] && !remaining[head.GetBodyRef().StorageID] {
			return fmt.Errorf("body %x of key %q was deleted after the declaration", head.Hash, key)
		}
		put := c.startPut(key, c.drawValue())
		c.executeWrite(put, nil)
		if put.outcome != outcomeSucceeded {
			return fmt.Errorf("%s, expected it to succeed after the route repair", put)
		}
		for _, earlier := range c.history.operations[:put.id] {
			if slices.Equal(earlier.key, key) && earlier.version >= put.version {
				return fmt.Errorf("%s has no higher version than the earlier %s", put, earlier)
			}
		}
	}
	return nil
}
