package simulation

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/storage/commitfile"
)

// backUpAndAdvance returns copies of the disks of nodes, after a later fence has reached every node as evidence against them.
func (w *world) backUpAndAdvance(nodes []*node) (backups []disk) {
	for _, n := range nodes {
		backups = append(backups, n.disk.copyDisk(true))
	}
	w.runLoad(3 * time.Second)
	for epoch, deadline := w.oracle.root.Map.Epoch, w.Now().Add(convergenceTimeout); w.oracle.root.Map.EpochFloor <= epoch; w.runLoad(time.Second) {
		if w.Now().After(deadline) {
			w.reportViolation(Convergence, "no fence passed epoch %d within %s", epoch, convergenceTimeout)
			break
		}
		w.submitCommand(&root.Command{Kind: &root.Command_AdvanceEpoch{AdvanceEpoch: &wire.Empty{}}})
	}
	w.runLoad(3 * time.Second)
	w.RunFor(time.Second) // Every voter receives the last entries.
	return backups
}

// restartOnDisks stops every control node, starts only nodes on disks, and returns their previous disks.
func (w *world) restartOnDisks(nodes []*node, disks []disk) (previous []disk) {
	w.faults.mayHaveDivergedMaps = true
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		w.crashNode(n, true)
	}
	for index, n := range nodes {
		w.recordEvent("fault: disk exchange", "name", n.name)
		previous, n.disk = append(previous, n.disk), disks[index]
		w.startNode(n)
	}
	return previous
}

// runControlRollback restores all control nodes from backups, and later returns their newest disks. Any answer or
// deletion in between breaks the history.
func (w *world) runControlRollback() {
	nodes := w.listNodes(wire.Role_ROLE_CONTROL)
	backups := w.backUpAndAdvance(nodes)
	w.faults.hasLostHistory = true
	newest := w.restartOnDisks(nodes, backups)
	restartRate := pickElement(w, []float64{0, 0.5, 1}) // A restarted node has only the evidence on its disk.
	for _, n := range w.nodes {
		if n.role != wire.Role_ROLE_CONTROL && w.drawChance(restartRate) {
			w.interruptNode(n, 0)
		}
	}
	w.runLoad(15 * time.Second)
	w.restartOnDisks(nodes, newest)
	w.faults.hasLostHistory = false
	w.checkConvergence()
}

// runShortRollback restores all control nodes to a time since which they may have committed only writes, so that no
// fence or history point shows it. Either the gateways or the storage nodes keep their positions. In the latter case, all
// but one storage node may be partitioned for a time. Any answer of a group that has lost a write breaks the history.
func (w *world) runShortRollback() {
	nodes, storageNodes := w.listNodes(wire.Role_ROLE_CONTROL), w.listNodes(wire.Role_ROLE_STORAGE)
	w.faults.isMemberPowerLossDue = false // Witnesses that fail during a write are no evidence of it.
	var backups []disk
	for _, n := range nodes {
		backups = append(backups, n.disk.copyDisk(false))
	}
	w.runLoad(500 * time.Millisecond)
	w.faults.hasLostHistory = true
	if w.drawChance(0.3) {
		w.erasePositions(storageNodes)
	} else {
		for _, n := range w.listNodes(wire.Role_ROLE_GATEWAY) {
			w.interruptNode(n, 0)
		}
		if w.drawChance(0.6) {
			w.recordEvent("fault: witnesses partitioned")
			w.erasePositions(storageNodes[:1]) // One of three witnesses may miss any write.
			w.faults.blockedLinks = map[link]bool{}
			for _, storageNode := range storageNodes[1:] {
				for _, n := range nodes {
					w.faults.blockedLinks[link{storageNode.machineID, n.machineID}] = true
				}
			}
		}
	}
	// If the root group has lost nothing, its fork extends the original, and the oracle follows it.
	newestRoot, newestMaps := w.oracle.root, maps.Clone(w.oracle.maps)
	newest := w.restartOnDisks(nodes, backups)
	w.runLoad(20 * time.Second) // The root leader suspects the silent nodes in this time.
	clear(w.faults.blockedLinks)
	w.runLoad(3 * time.Second)
	if !w.haveRootVotersEveryGroup() {
		return // The root leader may have confirmed the restored history, which then contradicts the newest disks.
	}
	w.oracle.root, w.oracle.maps = newestRoot, newestMaps
	w.restartOnDisks(nodes, newest)
	w.faults.hasLostHistory = false
	w.checkConvergence()
}

func (w *world) erasePositions(storageNodes []*node) {
	for _, n := range storageNodes {
		w.crashNode(n, false)
		requireNoError(n.disk.files.RemoveAll(path.Join(dataDirectory, commitfile.Name))) // A new disk has no such file.
		w.startNode(n)
	}
}

func (w *world) haveRootVotersEveryGroup() bool {
	groups := w.oracle.root.Map.Groups
	return !slices.ContainsFunc(root.ListReplicaNodes(groups[clustermap.RootGroupID].Voters), func(nodeID uint32) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(groups)), func(group *wire.Group) bool { return root.FindReplica(group.Voters, nodeID) == 0 })
	})
}

// runOverlappingRollbacks starts all voters of a group but one on old disks. Four of five can elect a leader, and must
// halt once the intact voter returns. Two of three cannot rejoin without it.
func (w *world) runOverlappingRollbacks() {
	groupID := w.pickGroup()
	voters := w.listVoterNodes(groupID)
	rolledBack := voters[1:]
	backups := w.backUpAndAdvance(rolledBack)
	w.faults.hasLostHistory = true
	w.restartOnDisks(rolledBack, backups)
	w.runLoad(5 * time.Second)
	hasForked := w.findLeader(groupID) != nil
	w.healAll()
	w.runLoad(15 * time.Second)
	if !hasForked {
		return
	}
	w.recordEvent("group forked", "group_id", groupID)
	for _, n := range voters {
		if replica := n.process.control.host.Replica(groupID); replica == nil || replica.GetConflict() == nil {
			w.reportViolation(ControlHistory, "%s has not halted group %d, which has two histories", n.name, groupID)
		}
	}
}
