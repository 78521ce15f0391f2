package simulation

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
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
func (w *world) needsRecovery(faulty *node) bool {
	state, n := w.oracle.root, w.getNode(faulty.id) // A duplicate may have taken over.
	if n.role == wire.Role_ROLE_CONTROL {
		for _, group := range state.Map.Groups {
			if replicaID := root.FindReplica(group.ReplicaIds, n.id); replicaID != 0 && !hasCaughtUp(n, group.Id, replicaID) {
				return true
			}
		}
		return n.duplicate != nil || len(w.faults.groupsWithoutReferences) > 0 && n.id == w.controlNodeIDs[0]
	}
	if len(n.corruptCopies) > 0 {
		return true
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

func (w *world) permitsDiskFault(domain string) bool {
	return len(w.faults.faultyDisks) == 0 || w.faults.faultyDisks[0].domain == domain
}

// corruptCopy flips a bit in one body under a running storage node.
func (w *world) corruptCopy() {
	n := pickElement(w, w.listNodes(wire.Role_ROLE_STORAGE))
	if n.process == nil || len(n.copies) == 0 || !w.permitsDiskFault(n.domain) {
		return
	}
	id := pickElement(w, listSortedIDs(n.copies))
	value, err := n.process.storage.store.Read(id)
	if err != nil {
		return // The copy was corrupt already.
	}
	w.recordEvent("fault: bit flip", "name", n.name, "hash", id)
	w.faults.faultyDisks, n.corruptCopies[id] = append(w.faults.faultyDisks, n), true
	w.recordRemoval(id, removal{node: n})
	names, err := n.disk.files.List(dataDirectory)
	requireNoError(err)
	offset := w.random.IntN(len(value))
	for _, name := range names {
		flipBit(n.disk.files, n.disk.files.PathJoin(dataDirectory, name), func(content []byte) int { return findCopy(name, content, id, value) }, offset)
	}
}

// isCorruptOnDisk reports whether a bit of the node's copy was flipped and no file has the intact bytes. It
// reads the files, because an append rewrites the last block of a segment, which can undo a flip.
func (w *world) isCorruptOnDisk(n *node, id body.StorageID) bool {
	return n.corruptCopies[id] && !w.isOnDisk(n, id)
}

func (w *world) isOnDisk(n *node, id body.StorageID) bool {
	names, err := n.disk.files.List(dataDirectory)
	requireNoError(err)
	return w.isInFiles(n, id, names)
}

func (w *world) isInFiles(n *node, id body.StorageID, names []string) bool {
	value := w.findValue(id)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := n.disk.files.Open(n.disk.files.PathJoin(dataDirectory, name))
		requireNoError(err)
		defer file.Close()
		content, err := io.ReadAll(file)
		requireNoError(err)
		return findCopy(name, content, id, value) >= 0
	})
}

// flipBit changes the byte at offset from the position that find returns, unless that is negative.
func flipBit(files vfs.FS, path string, find func(content []byte) int, offset int) {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(err)
	if start := find(content); start >= 0 {
		_, err = file.WriteAt([]byte{content[start+offset] ^ 1}, int64(start+offset))
		requireNoError(errors.Join(err, file.Sync()))
	}
}

// replaceDisks restarts one node, or all nodes of a domain, from empty disks or from backups.
func (w *world) replaceDisks() {
	first, isWholeDomain := w.pickNode(), w.drawChance(0.3)
	if !w.permitsDiskFault(first.domain) {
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
