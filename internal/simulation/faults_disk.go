package simulation

import (
	"slices"

	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/wire"
)

// updateDisks takes the backups that rollbacks use, and ends the disk fault once its nodes have recovered.
func (w *world) updateDisks() {
	if n := w.pickNode(); n.role != wire.Role_ROLE_GATEWAY {
		n.backups = append(n.backups, n.disk.copyDisk(true))
	}
	if len(w.faults.faultyDisks) > 0 && !slices.ContainsFunc(w.faults.faultyDisks, w.needsRecovery) {
		w.recordEvent("disk fault ended")
		w.faults.faultyDisks = nil
	}
}

// needsRecovery reports whether a node with a faulty disk has neither caught up nor been replaced.
func (w *world) needsRecovery(n *node) bool {
	state := w.oracle.root
	if n.role == wire.Role_ROLE_CONTROL {
		for _, group := range state.Map.Groups {
			if replicaID := root.FindReplica(group.ReplicaIds, n.id); replicaID != 0 && !hasCaughtUp(n, group.Id, replicaID) {
				return true
			}
		}
		return false
	}
	isRegistered := n.process != nil && n.process.storage.isServing && state.Map.Nodes[n.id].Incarnation == n.process.incarnation
	for index, group := range state.Map.PlacementGroups {
		slot := slices.Index(group.Members, n.id)
		if slices.Contains(group.PreviousMembers, n.id) || slot >= 0 && (!isRegistered || !state.IsReconciled(index, slot)) {
			return true
		}
	}
	return false
}

func hasCaughtUp(n *node, groupID uint32, replicaID uint64) bool {
	if n.process == nil {
		return false
	}
	replica := n.process.control.host.Replica(groupID)
	return replica != nil && replica.ID() == replicaID && replica.Status().IsCaughtUp
}

// replaceDisks restarts one node, or all nodes of a domain, from empty disks or from backups.
func (w *world) replaceDisks() {
	first, isWholeDomain := w.pickNode(), w.drawChance(0.3)
	if len(w.faults.faultyDisks) > 0 && w.faults.faultyDisks[0].domain != first.domain {
		return
	}
	for _, n := range w.nodes {
		if n.role == wire.Role_ROLE_GATEWAY || n != first && (!isWholeDomain || n.domain != first.domain) {
			continue
		}
		w.faults.faultyDisks = append(w.faults.faultyDisks, n)
		w.crashNode(n, true)
		if index := w.random.IntN(len(n.backups) + 1); index < len(n.backups) {
			w.recordEvent("fault: disk rollback", "name", n.name, "backup", index)
			n.disk = n.backups[index].copyDisk(true)
		} else {
			w.recordEvent("fault: disk loss", "name", n.name)
			n.disk = newDisk()
		}
		w.startNode(n)
	}
}
