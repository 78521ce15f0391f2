package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	indexstore "github.com/corvane/certkv/internal/control/index/store"
)

// damageRecords replaces each record of one kind by the result of change, and deletes it for nil. Checksums stay valid.
func (w *world) damageRecords(replica *consensus.Replica, prefix byte, change func(key, value []byte) []byte) (recordCount int) {
	nodeID, store := consensus.GetReplicaNodeID(replica.ID()), replica.RetainStore()
	defer store.Release()
	iterator, err := store.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	requireNoError(err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		recordCount++
		if value := change(iterator.Key()[1:], iterator.Value()); value != nil {
			err = errors.Join(err, store.DB.Set(iterator.Key(), value, pebble.NoSync))
		} else {
			err = errors.Join(err, store.DB.Delete(iterator.Key(), pebble.NoSync))
		}
	}
	requireNoError(errors.Join(err, iterator.Close()))
	w.faults.corruptedNodeIDs = append(w.faults.corruptedNodeIDs, nodeID)
	w.recordEvent("fault: wrong records", "node_id", nodeID, "group_id", replica.GroupID(), "prefix", prefix, "record_count", recordCount)
	return recordCount
}

// removeReferences empties a reverse index on the node whose lists already omit references.
func (w *world) removeReferences() {
	n, groupID := w.getNode(w.controlNodeIDs[0]), pickElement(w, w.oracle.root.Map.ListIndexGroups())
	if n.process == nil || n.process.control.host.Replica(groupID) == nil || !w.permitsDiskFault(n.domain) {
		return
	}
	w.faults.faultyDisks = append(w.faults.faultyDisks, n)
	w.faults.groupsWithoutReferences = append(w.faults.groupsWithoutReferences, groupID)
	for _, prefix := range []byte{indexstore.ReferencePrefix, indexstore.CompactReferencePrefix} {
		w.damageRecords(n.process.control.host.Replica(groupID), prefix, func(_, _ []byte) []byte { return nil })
	}
}

// resolveDigestConflict applies the status's remedy if the replica without references differs from another and no majority
// decides, as when the third voter needs a snapshot. It reports false if the third has already installed that replica's
// snapshot, after which the group refuses service.
func (w *world) resolveDigestConflict() bool {
	wrong, hasConflict := w.getNode(w.controlNodeIDs[0]), false
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		if n.process == nil {
			continue
		}
		for _, stored := range n.process.control.host.ListReplicas() {
			replica := n.process.control.host.Replica(stored.GroupID)
			if slices.Contains(w.faults.groupsWithoutReferences, stored.GroupID) && len(replica.GetDamage().ConflictingNodes) > 0 {
				if n != wrong && replica.CheckIndependence() != nil {
					w.recordEvent("undecidable digest conflict", "group_id", stored.GroupID)
					return false
				}
				hasConflict = true
			}
		}
	}
	if hasConflict {
		w.recordEvent("operator: empty the directory of the wrong replica", "name", wrong.name)
		w.crashNode(wrong, true)
		wrong.disk = newDisk()
		w.startNode(wrong)
		w.RunFor(settleTime)
	}
	return true
}

// runWrongHeads changes or removes the heads of one replica. It may answer wrongly until the next scrub, so
// the load resumes only then.
func (w *world) runWrongHeads() {
	groupID := w.oracle.root.Map.FindIndexGroup(w.pickKey())
	replica := pickElement(w, w.listVoterNodes(groupID)).process.control.host.Replica(groupID)
	recordCount := w.damageHeads(replica)
	w.requestScrubs()
	if recordCount > 0 && !w.RunUntil(scenarioTimeout, func() bool { return replica.GetDamage().IsReplacing }) {
		w.reportViolation(ReplicaIntegrity, "replica %#x of group %d keeps %d wrong heads after a scrub", replica.ID(), groupID, recordCount)
	}
	w.runLoad(5 * time.Second)
	w.checkConvergence()
}

func (w *world) damageHeads(replica *consensus.Replica) (recordCount int) {
	return w.damageRecords(replica, indexstore.HeadPrefix, func(key, value []byte) []byte {
		if w.drawChance(0.5) {
			return nil
		}
		head := &wire.Head{}
		requireNoError(head.UnmarshalVT(new(indexstore.HeadCodec).Decode(key, value)))
		head.Version++
		changed, err := head.MarshalVT()
		requireNoError(err)
		return changed
	})
}

// runWrongLeaderWrites replaces and deletes keys through a leader with wrong heads. Its copies of them leave stale
// references and a wrong usage on every replica.
func (w *world) runWrongLeaderWrites() {
	groupID := w.oracle.root.Map.FindIndexGroup(w.pickKey())
	leader := w.waitForLeader(groupID)
	if leader == nil {
		w.reportViolation(Convergence, "group %d has no leader", groupID)
		return
	}
	w.damageHeads(leader.process.control.host.Replica(groupID))
	writeRate := pickElement(w, []float64{0.5, 1})
	w.runCheck(Convergence, func(c *clientProcess) error {
		for _, key := range w.history.keys {
			if w.drawChance(writeRate) {
				c.executeWrite(w.startPut(key, w.drawValue()), nil)
				if w.drawChance(0.3) {
					c.executeWrite(w.startOperation(kindDelete, key), nil)
				}
			}
		}
		return nil
	})
	w.requestScrubs()
	w.RunFor(scenarioTimeout)
	w.runLoad(5 * time.Second)
	w.checkConvergence()
}
