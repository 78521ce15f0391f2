package simulation

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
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
