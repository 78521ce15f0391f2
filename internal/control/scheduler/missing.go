package scheduler

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxMissingBytes bounds the ids of all shortfalls. Beyond it, a shortfall keeps only its count.
const maxMissingBytes = 64 << 20

// shortfall is one member's report of the bodies of a placement group that it could not pull. They are missing
// only if every node of the group that is up is known to lack them.
type shortfall struct {
	// nodeIDs are the nodes that lack all of the bodies: the reporter, and then the sources that answered it.
	nodeIDs []uint32
	// askedIDs are the group's nodes that were up at the time of the report.
	askedIDs   []uint32
	count      uint32
	storageIDs []byte // sorted and concatenated; perhaps fewer than count
}

// findShortfall returns the position of the newest shortfall whose bodies the node lacks, or -1.
func (a *audit) findShortfall(nodeID uint32) int {
	return slices.IndexFunc(a.shortfalls, func(candidate shortfall) bool { return slices.Contains(candidate.nodeIDs, nodeID) })
}

// recordShortfall keeps the newest shortfalls first, and drops those that report supersedes.
func (s *Scheduler) recordShortfall(index int, reporterID uint32, report *wire.ReconcileReport) {
	audit, group := &s.audits[index], s.state.Map.PlacementGroups[index]
	newest := shortfall{nodeIDs: append([]uint32{reporterID}, report.AnsweredNodeIds...), count: report.MissingCount}
	var retained []shortfall
	for _, older := range audit.shortfalls {
		hasOtherNode := slices.ContainsFunc(older.nodeIDs, func(nodeID uint32) bool { return !slices.Contains(newest.nodeIDs, nodeID) })
		if newest.count > 0 && older.nodeIDs[0] != reporterID && hasOtherNode && len(retained) < body.Replication.MemberCount-1 {
			retained = append(retained, older)
		} else {
			s.missingBytes -= len(older.storageIDs)
		}
	}
	if newest.count == 0 {
		audit.shortfalls = nil // The reporter has every body.
		return
	}
	newest.askedIDs = slices.DeleteFunc(slices.Concat(group.Members, group.PreviousMembers), s.isDown)
	if s.missingBytes+len(report.MissingStorageIds) <= maxMissingBytes {
		newest.storageIDs = bytes.Clone(report.MissingStorageIds)
		s.missingBytes += len(newest.storageIDs)
	}
	audit.shortfalls = slices.Insert(retained, 0, newest)
}

func (s *Scheduler) isDown(nodeID uint32) bool { return !s.state.Map.IsUp(nodeID) }

// Bodies is a number of bodies, and the concatenated ids of those that reports have named.
type Bodies struct {
	Count      uint64
	StorageIDs []byte
}

func (b *Bodies) add(other Bodies, maxBytes int) {
	b.Count += other.Count
	b.StorageIDs = append(b.StorageIDs, other.StorageIDs[:min(len(other.StorageIDs), maxBytes-len(b.StorageIDs))]...)
}

// Losses describes the bodies that are, or may be, on no node that is up.
type Losses struct {
	Missing Bodies
	// Unconfirmed bodies are missing unless an unresponsive node holds them.
	Unconfirmed Bodies
	// UnconfirmedGroupCount counts the placement groups with such bodies, and those that no member that is up has reported on.
	UnconfirmedGroupCount int
	// UnreadableGroupCount counts those of them whose bodies only nodes that are down have held.
	UnreadableGroupCount int
	// UnresponsiveNodeIDs are the nodes of those groups that are up, have not answered a member's fetch, and have not reported.
	UnresponsiveNodeIDs []uint32
}

// ListLosses returns up to maxBytes of ids for each kind of body.
func (s *Scheduler) ListLosses(maxBytes int) (losses Losses) {
	for index := range s.audits {
		if len(s.audits[index].shortfalls) == 0 && (s.hasCompleteMember(index) || s.hasCompleteQuorum(index)) {
			continue
		}
		lacking, undecidedIDs := s.intersectShortfalls(index)
		switch {
		case lacking.Count == 0 && len(s.audits[index].shortfalls) > 0:
		case lacking.Count > 0 && len(undecidedIDs) == 0:
			losses.Missing.add(lacking, maxBytes)
		default:
			losses.Unconfirmed.add(lacking, maxBytes)
			losses.UnconfirmedGroupCount++
			losses.UnresponsiveNodeIDs = append(losses.UnresponsiveNodeIDs, s.audits[index].selectAsked(undecidedIDs)...)
			if s.hasLostAllHolders(index) {
				losses.UnreadableGroupCount++
			}
		}
	}
	slices.Sort(losses.UnresponsiveNodeIDs)
	losses.UnresponsiveNodeIDs = slices.Compact(losses.UnresponsiveNodeIDs)
	return losses
}

// selectAsked keeps the nodes that a member has fetched from. The others may only be busy with other groups.
func (a *audit) selectAsked(nodeIDs []uint32) []uint32 {
	return slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool {
		return !slices.ContainsFunc(a.shortfalls, func(candidate shortfall) bool { return slices.Contains(candidate.askedIDs, nodeID) })
	})
}

// hasLostAllHolders reports whether some node has held every body of a placement group, and none that has is up.
func (s *Scheduler) hasLostAllHolders(index int) bool {
	holderIDs := s.state.ListReconciledLeavers(index)
	for slot, nodeID := range s.state.Map.PlacementGroups[index].Members {
		if s.state.Progress[index].ReconciledFloors[slot] > 0 {
			holderIDs = append(holderIDs, nodeID)
		}
	}
	return len(holderIDs) > 0 && !slices.ContainsFunc(holderIDs, s.state.Map.IsUp)
}

// hasCompleteMember reports whether a member that is up has held every body of a placement group since its start.
// While a node of the group is not up, it must also have reconciled since it last missed writes, which that node may hold.
func (s *Scheduler) hasCompleteMember(index int) bool {
	current, group := s.state.Map, s.state.Map.PlacementGroups[index]
	hasDownNode := slices.ContainsFunc(group.Members, s.isDown) || slices.ContainsFunc(group.PreviousMembers, s.isDown)
	for slot, nodeID := range group.Members {
		required := current.Nodes[nodeID].RegisteredEpoch
		if hasDownNode {
			required = s.state.GetLastLossEpoch(index, slot)
		}
		if !s.isDown(nodeID) && s.state.Progress[index].ReconciledFloors[slot] >= required {
			return true
		}
	}
	return false
}

// hasCompleteQuorum reports whether so many members are up, and have kept their copies since a pass, that every later put has
// reached one of them. Each may have missed some writes.
func (s *Scheduler) hasCompleteQuorum(index int) bool {
	intactCount := 0
	for slot, nodeID := range s.state.Map.PlacementGroups[index].Members {
		node := s.nodesByID[nodeID]
		hasLostCopy := s.getDoneFloor(membership{index, slot}) < node.completedFloors[index].lossEpoch
		if node.isUp() && s.state.Progress[index].ReconciledFloors[slot] >= node.RegisteredEpoch && !hasLostCopy {
			intactCount++
		}
	}
	return intactCount > body.Replication.MemberCount-body.Replication.DurableCount
}

// intersectShortfalls returns the bodies of a placement group that each of its members and previous members lacks,
// except those that are not up and the undecided ones, which no shortfall names.
func (s *Scheduler) intersectShortfalls(index int) (lacking Bodies, undecidedIDs []uint32) {
	audit, group := &s.audits[index], s.state.Map.PlacementGroups[index]
	if len(audit.shortfalls) > 0 {
		lacking = Bodies{uint64(audit.shortfalls[0].count), audit.shortfalls[0].storageIDs}
	}
	for _, nodeID := range slices.Concat(group.Members, group.PreviousMembers) {
		switch position := audit.findShortfall(nodeID); {
		case position == 0 || !s.state.Map.IsUp(nodeID):
		case position < 0:
			undecidedIDs = append(undecidedIDs, nodeID)
		default:
			lacking.StorageIDs = intersectIDs(lacking.StorageIDs, audit.shortfalls[position].storageIDs)
			lacking.Count = uint64(len(lacking.StorageIDs) / body.StorageIDSize)
		}
	}
	return lacking, undecidedIDs
}

// intersectIDs takes and returns sorted, concatenated ids.
func intersectIDs(first, second []byte) (common []byte) {
	for len(first) >= body.StorageIDSize && len(second) >= body.StorageIDSize {
		order := bytes.Compare(first[:body.StorageIDSize], second[:body.StorageIDSize])
		if order == 0 {
			common = append(common, first[:body.StorageIDSize]...)
		}
		if order <= 0 {
			first = first[body.StorageIDSize:]
		}
		if order >= 0 {
			second = second[body.StorageIDSize:]
		}
	}
	return common
}
