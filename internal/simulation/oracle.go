package simulation

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

// A root entry may have this many bytes for each node, route and member of a placement group.
const maxRootBytesPerRecord = 32

// oracle sees every node at once. It checks the invariants that one event can break, and records the
// removals of copies, which only the whole history can judge.
type oracle struct {
	root *root.State // the state with the highest epoch that any replica has applied
	// maps has the map of each epoch that some replica published.
	maps       map[uint64]*clustermap.Map
	leaders    map[groupTerm]uint64
	statuses   map[string]wire.WriteStatus // by request id
	removals   map[body.StorageID][]removal
	placements map[*operation]placementRecord
	// appliedIndexes has the highest index that any replica of each group has applied.
	appliedIndexes map[uint32]uint64
	// laggingLookupTimes has the last time at which each gateway looked up each key without a barrier while a leader lagged.
	laggingLookupTimes map[gatewayKey]time.Duration
}

type groupTerm struct {
	groupID uint32
	term    uint64
}

// removal is the deletion of one copy, or its loss to a disk fault.
type removal struct {
	node       *node
	time       time.Duration
	isDeletion bool
	epoch      uint64 // of the node's map, for a deletion
	// domainCount is the number of domains that still had a copy.
	domainCount       int
	isDuringDiskFault bool
}

func newOracle() oracle {
	return oracle{
		root.NewState(), map[uint64]*clustermap.Map{}, map[groupTerm]uint64{}, map[string]wire.WriteStatus{},
		map[body.StorageID][]removal{}, map[*operation]placementRecord{}, map[uint32]uint64{}, map[gatewayKey]time.Duration{},
	}
}

func (w *world) observeReplica(replica *consensus.Replica) {
	if replica == nil || w.faults.hasLostHistory || !replica.Status().IsServingLeader {
		return
	}
	key := groupTerm{replica.GroupID(), replica.Status().Term}
	if previous, ok := w.oracle.leaders[key]; !ok {
		w.oracle.leaders[key] = replica.ID()
		w.recordEvent("election", "group_id", key.groupID, "term", key.term, "node_id", consensus.GetReplicaNodeID(replica.ID()))
	} else if previous != replica.ID() {
		w.reportViolation(OldDiskTolerance, "replicas %#x and %#x both led group %d in term %d", previous, replica.ID(), key.groupID, key.term)
	}
}

// hasLaggingLeader reports whether a leader of the group has applied less than another replica.
func (w *world) hasLaggingLeader(groupID uint32) bool {
	return w.observeAppliedIndexes(groupID) < w.oracle.appliedIndexes[groupID]
}

// observeAppliedIndexes updates appliedIndexes, and returns the lowest applied index of the group's leaders.
func (w *world) observeAppliedIndexes(groupID uint32) (leaderIndex uint64) {
	leaderIndex = math.MaxUint64
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		if n.process == nil || n.process.control.host.Replica(groupID) == nil {
			continue
		}
		status := n.process.control.host.Replica(groupID).Status()
		w.oracle.appliedIndexes[groupID] = max(w.oracle.appliedIndexes[groupID], status.AppliedIndex)
		if status.IsServingLeader {
			leaderIndex = min(leaderIndex, status.AppliedIndex)
		}
	}
	return leaderIndex
}

func (w *world) observeRootState(state *root.State) {
	current := state.Map
	if w.faults.hasLostHistory && !current.Extends(w.oracle.root.Map.GetPoint()) {
		return // The state belongs to a fork, which repeats epochs.
	}
	if previous := w.oracle.maps[current.Epoch]; previous == nil {
		w.oracle.maps[current.Epoch] = current
	} else if !previous.BuildDelta(0).EqualVT(current.BuildDelta(0)) {
		w.reportViolation(OldDiskTolerance, "epoch %d has two maps: %v and %v", current.Epoch, previous.BuildDelta(0), current.BuildDelta(0))
	}
	if err := current.CheckHistory(); err != nil {
		w.reportViolation(OldDiskTolerance, "a fault within the model was reported as a rollback: %v", err)
	}
	newest := w.oracle.root
	if current.RoutesEpoch > max(newest.Map.RoutesEpoch, 1) {
		w.recordEvent("range moved", "routes", current.Routes)
		if slices.ContainsFunc(w.history.keys, func(key []byte) bool {
			return current.GetGroupCell(current.FindIndexGroup(key)) != current.GetGroupCell(newest.Map.FindIndexGroup(key))
		}) {
			w.recordEvent("range moved between cells")
		}
	}
	if current.Epoch > newest.Map.Epoch || current.Epoch == newest.Map.Epoch && state.Header.ClockMs >= newest.Header.ClockMs {
		w.oracle.root = state
	}
}

// observeRootEntry checks that the root group's log grows with the map, and never names a body.
func (w *world) observeRootEntry(entry *root.Entry, data []byte) {
	for _, command := range entry.Commands {
		reflected := command.ProtoReflect()
		w.recordEvent("command "+string(reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0)).Name()), "command", command)
	}
	current := w.oracle.root.Map
	recordCount := len(w.nodes) + len(current.Routes) + body.Replication.MemberCount*max(len(current.PlacementGroups), int(w.oracle.root.Header.FirstPlacementGroupCount))
	if len(data) > maxRootBytesPerRecord*recordCount {
		w.reportViolation(BoundedRootWork, "root entry has %d bytes for a map of %d records: %v", len(data), recordCount, entry)
	}
	for _, value := range w.history.values {
		if hash := body.Sum(value); len(data) > body.HashSize && bytes.Contains(data, hash[body.ChosenPrefixLength/8:]) {
			w.reportViolation(BoundedRootWork, "root entry names body %s: %v", hash, entry)
		}
	}
}

func (w *world) observeWriteResult(write *wire.Write, result *wire.WriteResult) {
	if result.Status != wire.WriteStatus_WRITE_STATUS_COMMITTED && result.Status != wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED {
		return
	}
	if previous, ok := w.oracle.statuses[string(write.RequestId)]; ok {
		w.recordEvent("stored result")
		if previous != result.Status {
			w.reportViolation(AtMostOnce, "write {%v} had the statuses %s and %s", write, previous, result.Status)
		}
	}
	w.oracle.statuses[string(write.RequestId)] = result.Status
	if o := w.findWriter(write); o != nil && result.Version != 0 {
		w.observeVersion(o, result.Version, result.ExpiresAtMs)
	}
}

func (w *world) observeVersion(put *operation, version uint64, expiresAtMs int64) {
	if put.version != 0 && put.version != version {
		w.reportViolation(AtMostOnce, "%s also created version %d", put, version)
	}
	if put.version == 0 && expiresAtMs != 0 {
		put.expiryTime = time.UnixMilli(expiresAtMs).Sub(w.startTime)
		// If expires_at counts from a clock that was ahead, the TTL ends first. Only a large offset is visible in its value.
		if put.ttl != 0 && (w.faults.wasClockSlightlyAhead || w.faults.wasClockAhead && put.expiryTime > put.arrivalTime+maxClockOffset/2) {
			put.expiryTime = min(put.expiryTime, (put.arrivalTime + put.ttl).Truncate(time.Millisecond))
		}
	}
	put.version = version
}

func (w *world) observeHead(key []byte, head *wire.Head, put *operation) {
	w.observeVersion(put, head.Version, head.ExpiresAtMs)
	if put.kind == kindExpiryUpdate {
		updated := w.findPut(head.Metadata)
		put.hash, put.size = updated.hash, updated.size
	}
	if !bytes.Equal(key, put.key) || body.Hash(head.Hash) != put.hash || int(head.Size) != put.size {
		w.reportViolation(VerifiedBodies, "key %q has head %v, which does not match %s", key, head, put)
	}
}

func (w *world) observeSigners(head *wire.Head, put *operation) {
	w.observePlacement(head, put)
	domains := map[string]bool{}
	for _, nodeID := range head.ReceiptNodeIds {
		domains[w.getNode(nodeID).domain] = true
	}
	if !body.Replication.IsDurable(len(domains)) {
		w.reportViolation(CertifiedHeads, "%s has signers %v in %d domains", put, head.ReceiptNodeIds, len(domains))
	}
}

func (w *world) observeReceipt(n *node, item *wire.StoreItem, data []byte, wasCorrupt, wasRemovedDuringRequest bool) {
	id := body.StorageID(item.StorageId)
	if item.IsReverification && wasCorrupt {
		w.reportViolation(CertifiedHeads, "%s reverified a corrupt copy of body %s", n.name, id)
	}
	if !item.IsReverification && id.Verify(data) != nil {
		w.reportViolation(CertifiedHeads, "%s issued a receipt for bytes that do not match hash %s", n.name, id)
	}
	// A slow request may lose its copy once a fence has passed its epoch, because its receipt is then void.
	// A bit may also flip, or a file be removed, between the fsync and the reply.
	isExplained := n.copies[id] || n.corruptCopies[id] || wasRemovedDuringRequest
	if !isExplained && item.Epoch >= max(w.oracle.root.Map.EpochFloor, w.oracle.root.Map.FindPlacementGroup(id).ChangedEpoch) {
		w.reportViolation(CertifiedHeads, "%s issued a receipt for body %s in epoch %d without a durable copy", n.name, id, item.Epoch)
	}
}

func (w *world) observeFetch(n *node, ids []byte, sizes []int32, data []byte) {
	for index, size := range sizes {
		if size < 0 {
			continue
		}
		if err := body.StorageID(ids[index*body.StorageIDSize:]).Verify(data[:size]); err != nil {
			w.reportViolation(VerifiedBodies, "%s sent a wrong body: %v", n.name, err)
		}
		data = data[size:]
	}
}

func (w *world) observeDeletion(n *node, id body.StorageID) {
	if n.copies[id] {
		epoch := n.process.maps.Get().Epoch
		w.recordEvent("copy deleted", "name", n.name, "hash", id, "epoch", epoch)
		w.recordRemoval(id, removal{node: n, isDeletion: true, epoch: epoch})
	}
}

func (w *world) recordRemoval(id body.StorageID, removed removal) {
	delete(removed.node.copies, id)
	domains := map[string]bool{}
	for _, n := range w.nodes {
		if n.copies[id] {
			domains[n.domain] = true
		}
	}
	removed.time, removed.domainCount, removed.isDuringDiskFault = w.getElapsed(), len(domains), len(w.faults.faultyDisks) > 0
	w.oracle.removals[id] = append(w.oracle.removals[id], removed)
}

// observeRecovery compares the copies that a storage node found at its start with those that it had.
func (w *world) observeRecovery(n *node, recovered []body.StorageID) {
	for _, id := range listSortedIDs(n.copies) {
		if slices.Contains(recovered, id) {
			continue
		}
		if !slices.Contains(w.faults.faultyDisks, n) {
			w.reportViolation(CertifiedHeads, "%s lost its fsynced copy of body %s in a crash", n.name, id)
		}
		w.recordRemoval(id, removal{node: n})
	}
	for _, id := range recovered {
		n.copies[id] = true
	}
}

func listSortedIDs(ids map[body.StorageID]bool) []body.StorageID {
	return slices.SortedFunc(maps.Keys(ids), func(a, b body.StorageID) int { return bytes.Compare(a[:], b[:]) })
}
