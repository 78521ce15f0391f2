package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func (w *world) requestScrubs() {
	w.recordEvent("operator: scrub all groups")
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		if n.process != nil {
			n.process.control.host.RequestScrub()
		}
	}
}

// corruptManifest restarts a control node with a flipped bit in the MANIFEST of one replica. The bit is in the
// first record, because the later ones depend on the timing of Pebble's goroutines.
func (w *world) corruptManifest() {
	n, groupID := pickElement(w, w.listNodes(wire.Role_ROLE_CONTROL)), w.pickGroup()
	if n.process == nil || !w.permitsDiskFault(n.domain) {
		return
	}
	w.recordEvent("fault: corrupt MANIFEST", "name", n.name, "group_id", groupID)
	w.faults.faultyDisks = append(w.faults.faultyDisks, n)
	w.faults.corruptedNodeIDs = append(w.faults.corruptedNodeIDs, n.id)
	w.crashNode(n, true)
	files := n.disk.files
	stores, err := files.List(files.PathJoin(dataDirectory, "state"))
	requireNoError(err)
	for _, store := range stores {
		path := files.PathJoin(dataDirectory, "state", store)
		names, err := files.List(path)
		requireNoError(err)
		for _, name := range names {
			if strings.HasPrefix(store, fmt.Sprintf("%d-", groupID)) && strings.HasPrefix(name, "MANIFEST-") {
				findComparator := func(content []byte) int { return bytes.LastIndex(content, []byte("leveldb.BytewiseComparator")) }
				flipBit(files, files.PathJoin(path, name), findComparator, 0)
			}
		}
	}
	w.startNode(n)
}

// corruptLogEntries restarts a control node with a flipped bit in each log entry for one key, under valid checksums of
// the frames.
func (w *world) corruptLogEntries() {
	n, key := pickElement(w, w.listNodes(wire.Role_ROLE_CONTROL)), w.pickKey()
	if w.upgrade.startsAtLevel2 { // Entries below feature level 3 have no checksum, so I21 does not hold for them.
		key = w.faults.lastCommandPrefix
	}
	if n.process == nil || key == nil || !w.permitsDiskFault(n.domain) {
		return
	}
	w.faults.faultyDisks = append(w.faults.faultyDisks, n)
	w.faults.corruptedNodeIDs = append(w.faults.corruptedNodeIDs, n.id)
	w.crashNode(n, true)
	flipCount, err := consensustest.FlipLoggedBit(w.buildHostOptions(n), key)
	requireNoError(err)
	if w.upgrade.startsAtLevel2 && flipCount > 0 {
		w.recordEvent("fault: wrong log entries after an upgrade")
	}
	w.recordEvent("fault: wrong log entries", "name", n.name, "flip_count", flipCount)
	w.startNode(n)
}

func (w *world) rememberCommand(request *wire.ExecuteRequest) {
	for _, write := range flattenExecuteRequest(request) {
		command := request.Submissions[write.position].Command
		w.faults.lastCommandPrefix = slices.Clone(command[:bytes.Index(command, write.Key)+len(write.Key)])
	}
}

// observeSnapshotFrame records that nodeID may get a copy of a replica without references.
func (c *controlProcess) observeSnapshotFrame(nodeID uint32, frame []byte) {
	wrongGroups := c.faults.wrongSnapshotGroups
	senderGroups := wrongGroups[c.node.id]
	if c.node.id == c.controlNodeIDs[0] {
		senderGroups = c.faults.groupsWithoutReferences
	}
	envelopes, _, err := protocol.DecodeFrame(nil, frame)
	requireNoError(err)
	for _, envelope := range envelopes {
		if slices.Contains(senderGroups, envelope.GroupID) && !slices.Contains(wrongGroups[nodeID], envelope.GroupID) {
			wrongGroups[nodeID] = append(wrongGroups[nodeID], envelope.GroupID)
		}
	}
}

// verifyReplicaIntegrity fails if a crash looked like damage, or if a state machine is not deterministic.
func (w *world) verifyReplicaIntegrity() error {
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		stores, _ := n.disk.files.List(n.disk.files.PathJoin(dataDirectory, "damaged"))
		for _, store := range stores {
			// A store without a saved log was only left behind by a crash.
			_, err := n.disk.files.Stat(n.disk.files.PathJoin(dataDirectory, "damaged", store, "raft-log"))
			groupName, _, _ := strings.Cut(store, ".")
			mayBeWrongCopy := slices.ContainsFunc(w.faults.wrongSnapshotGroups[n.id], func(id uint32) bool { return groupName == fmt.Sprint("group-", id) })
			if err == nil && !mayBeWrongCopy && !slices.Contains(w.faults.corruptedNodeIDs, n.id) {
				return fmt.Errorf("node %s has set aside the intact store %s", n.name, store)
			}
		}
		if n.process == nil {
			continue
		}
		host := n.process.control.host
		for _, info := range host.ListReplicas() {
			if damage := host.Replica(info.GroupID).GetDamage(); damage.IsUnreadable || len(damage.ConflictingNodes) > 0 {
				return fmt.Errorf("group %d on node %s has damage=%+v", info.GroupID, n.name, damage)
			}
		}
	}
	return nil
}
