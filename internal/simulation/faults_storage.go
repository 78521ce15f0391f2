package simulation

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus/wal"
	"github.com/corvane/certkv/internal/storage/segment"
)

func (s *storageProcess) wrapFiles() vfs.FS {
	return errorfs.Wrap(s.node.disk.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if s.isReadFailing && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
}

// requireExplained accepts only the failure that removed files cause.
func (s *storageProcess) requireExplained(err error) {
	if !s.hasRemovedFiles || !errors.Is(err, segment.ErrDirectoryChanged) {
		requireNoError(err)
	}
}

func (w *world) scheduleMemberPowerLoss() { w.faults.isMemberPowerLossDue = true }

// cutPowerOfMembersIfDue follows the acknowledgement of put. No member can then repair another, so each record must have
// its chosen prefix.
func (w *world) cutPowerOfMembersIfDue(put *operation) {
	id, isKnown := w.findStorageID(put)
	if !w.faults.isMemberPowerLossDue || !w.history.isLoadEnabled || !isKnown || w.oracle.placements[put].candidates[0] == body.PlacedByHash {
		return
	}
	w.faults.isMemberPowerLossDue = false
	w.recordEvent("fault: power loss of all members", "operation", put)
	for _, nodeID := range w.oracle.root.Map.FindPlacementGroup(id).Members {
		n := w.getNode(nodeID)
		w.After(0, 0, func() {
			w.crashNode(n, true)
			w.After(0, w.drawDuration(time.Second), func() { w.startNode(n) })
		})
	}
}

// failReads makes the reads of storage nodes in any number of domains fail for a time, which must cost no copy.
func (w *world) failReads() {
	for _, n := range w.listNodes(wire.Role_ROLE_STORAGE) {
		if n.process == nil || n.process.storage.isReadFailing || w.drawChance(0.3) {
			continue
		}
		w.recordEvent("fault: read errors", "name", n.name)
		s := n.process.storage
		s.isReadFailing = true
		s.schedule(w.drawDuration(maxPause), func() {
			s.isReadFailing = false
			if w.drawChance(0.5) {
				return // The check would mark the copies readable, which is the node's own job.
			}
			for _, id := range listSortedIDs(n.copies) {
				if _, err := s.store.Verify(id); errors.Is(err, segment.ErrNotFound) {
					w.reportViolation(SafeDeletion, "%s dropped its intact copy of body %s after a read error", n.name, id)
				}
			}
		})
	}
}

// removeDataFiles removes some or all files of a running storage node.
func (w *world) removeDataFiles() {
	n := pickElement(w, w.listNodes(wire.Role_ROLE_STORAGE))
	if n.process == nil || !w.permitsDiskFault(n.domain) {
		return
	}
	files, removalRate := n.disk.files, pickElement(w, []float64{0.2, 1})
	w.recordEvent("fault: removed files", "name", n.name, "removal_rate", removalRate)
	w.faults.faultyDisks, n.process.storage.hasRemovedFiles = append(w.faults.faultyDisks, n), true
	names, err := files.List(dataDirectory)
	requireNoError(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if w.drawChance(removalRate) {
			for id := range n.copies {
				if w.isInFiles(n, id, []string{name}) {
					n.process.storage.removalTimes[id] = n.process.Now()
				}
			}
			requireNoError(files.Remove(files.PathJoin(dataDirectory, name)))
		}
	}
	requireNoError(wal.SyncDirectory(files, dataDirectory))
	for _, id := range listSortedIDs(n.copies) {
		if !w.isOnDisk(n, id) {
			n.corruptCopies[id] = true
			w.recordRemoval(id, removal{node: n})
		}
	}
}
