package simulation

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// startDuplicate starts a second machine with a control node's identity, on an empty disk or a copy. The first
// process keeps running, and is usually paused or partitioned.
func (w *world) startDuplicate() {
	controlNodes := w.listNodes(wire.Role_ROLE_CONTROL)
	n := pickElement(w, controlNodes)
	if n.process == nil || n.duplicate != nil || !w.permitsDiskFault(n.domain) {
		return
	}
	w.faults.duplicateCount++
	w.faults.faultyDisks = append(w.faults.faultyDisks, n)
	n.duplicate = &node{id: n.id, machineID: uint32(len(w.nodes)) + w.faults.duplicateCount, name: n.name, role: n.role, domain: n.domain, disk: newDisk()}
	if w.drawChance(0.5) {
		n.duplicate.disk = n.disk.copyDisk(true)
	}
	w.recordEvent("fault: second process", "name", n.name, "address", n.duplicate.getAddress())
	switch choice := w.random.IntN(5); {
	case choice < 2:
		w.Pause(n.machineID, w.drawDuration(maxPause))
	case choice < 4:
		w.splitNetwork([]*node{n, pickElement(w, controlNodes)}, append(slices.Clone(w.nodes), n.duplicate))
	}
	w.startNode(n.duplicate)
}

// resolveNode returns the machine at the node's address in the process's map. A retired machine's address leads to its successor.
func (p *process) resolveNode(nodeID uint32) *node {
	n := p.getNode(nodeID)
	if n.duplicate != nil && p.maps.Get().Nodes[nodeID].GetAddress() == n.duplicate.getAddress() {
		return n.duplicate
	}
	return n
}

// stopRefusedProcess retires a machine that has lost its identity to the node's other machine. If that one is
// retired already, it only restarts the process.
func (w *world) stopRefusedProcess(refused *node, cause error) {
	w.recordEvent("process refused", "name", refused.name, "address", refused.getAddress(), "cause", cause)
	w.crashNode(refused, false)
	first := w.getNode(refused.id)
	if first.duplicate == nil {
		if w.faults.duplicateCount == 0 {
			w.reportViolation(OneProcess, "the only process of %s was refused: %v", refused.name, cause)
		}
		w.After(0, restartDelay, func() { w.startNode(refused) })
		return
	}
	if refused == first {
		w.nodes[first.id-1] = first.duplicate
	}
	refused.isRetired, first.duplicate = true, nil
}
