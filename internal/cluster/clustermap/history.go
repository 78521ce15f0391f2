package clustermap

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// MaxBranchCount bounds the history. A point from before that many terms of the root group is not checked.
const MaxBranchCount = 1024

// ErrDiverged is the error of a delta from a root group whose history lacks the map that the delta was applied to.
var ErrDiverged = errors.New("the control layer's history has diverged from this node's map")

// findBranch returns the index of the branch that issued epoch, or -1 if epoch precedes all branches.
func findBranch(branches []*wire.Branch, epoch uint64) int {
	return sort.Search(len(branches), func(index int) bool { return branches[index].StartEpoch > epoch }) - 1
}

// GetPoint returns the map's position in the root group's history. Its branch id is 0 in a map without a history.
func (m *Map) GetPoint() *wire.HistoryPoint {
	point := &wire.HistoryPoint{Epoch: m.Epoch}
	if branches := m.History.GetBranches(); len(branches) > 0 {
		point.BranchId = branches[len(branches)-1].Id
	}
	return point
}

// GetTrustedPoint returns nil unless IsTrusted: a map of a wrong history is no evidence against the right one.
func (m *Map) GetTrustedPoint() *wire.HistoryPoint {
	if !m.IsTrusted() {
		return nil
	}
	return m.GetPoint()
}

// GetUntrustedEpoch returns 0 if IsTrusted, and otherwise the epoch, which a trusted map must exceed to replace this one.
func (m *Map) GetUntrustedEpoch() uint64 {
	if m.IsTrusted() {
		return 0
	}
	return m.Epoch
}

// PrecedesHistory reports whether epoch is older than the first branch.
func (m *Map) PrecedesHistory(epoch uint64) bool {
	branches := m.History.GetBranches()
	return len(branches) > 0 && epoch < branches[0].StartEpoch
}

// Extends reports whether the map is at point or descends from it, or has discarded the branches of that time.
func (m *Map) Extends(point *wire.HistoryPoint) bool {
	branches := m.History.GetBranches()
	index := findBranch(branches, point.GetEpoch())
	return point.GetEpoch() == 0 || m.PrecedesHistory(point.Epoch) && !branches[0].IsOrigin ||
		index >= 0 && point.Epoch <= m.Epoch && branches[index].Id == point.BranchId
}

// IsTrusted reports whether storage nodes have confirmed the newest branch, and no node has contradicted the history.
func (m *Map) IsTrusted() bool { return m.History.GetIsConfirmed() && m.History.Mismatch == nil }

// AwaitsConfirmation reports whether the cluster has storage nodes that have yet to confirm the newest branch.
func (m *Map) AwaitsConfirmation() bool {
	return len(m.PlacementGroups) > 0 && !m.History.GetIsConfirmed()
}

// CheckHistory returns an error, with cause and remedy, if a node has contradicted the history.
func (m *Map) CheckHistory() error {
	mismatch := m.History.GetMismatch()
	if mismatch == nil {
		return nil
	}
	evidence := fmt.Sprintf("has acted on epoch %d of a history that the root group lacks", mismatch.Epoch)
	if mismatch.Epoch == 0 {
		evidence = "holds bodies, but the root group had no record of it"
	}
	return fmt.Errorf("node %s %s, as after a restore of the control disks or a repeated `control init`; "+
		"start the control nodes on their newest disks, or run `certkv group accept-rollback`", mismatch.NodeName, evidence)
}

// GetRequiredFloor returns a floor that the index group has committed. A group without it has lost committed entries.
func (m *Map) GetRequiredFloor(groupID uint32) uint64 {
	if start := m.Groups[groupID].GetHistoryStartEpoch(); start == 0 || m.EpochFloor < start {
		return 0
	}
	return m.EpochFloor
}

// IsHolder reports whether the node is a member or a previous member of group.
func IsHolder(group *wire.PlacementGroup, nodeID uint32) bool {
	return slices.Contains(group.Members, nodeID) || slices.Contains(group.PreviousMembers, nodeID)
}

// selectBase returns the map into which delta is merged: m, or the zero Map if delta replaces m.
func (m *Map) selectBase(delta *wire.MapDelta) (*Map, error) {
	branches := delta.History.GetBranches()
	index := findBranch(branches, m.Epoch)
	switch {
	case len(branches) == 0 && len(m.History.GetBranches()) == 0, index >= 0 && branches[index].Id == m.GetPoint().BranchId:
		return m, nil
	case delta.BaseEpoch == 0 && len(branches) > 0 && (index < 0 || !m.IsTrusted()):
		return &Map{}, nil
	}
	return nil, fmt.Errorf("%w: epoch=%d", ErrDiverged, m.Epoch)
}

// mergeHistory returns the history that results from that of a delta, which omits the oldest branches.
func mergeHistory(current, changed *wire.History) *wire.History {
	if len(changed.GetBranches()) == 0 {
		return changed
	}
	older := current.GetBranches()[:findBranch(current.GetBranches(), changed.Branches[0].StartEpoch-1)+1]
	branches := slices.Concat(older, changed.Branches)
	return replaceBranches(changed, branches[max(len(branches)-MaxBranchCount, 0):])
}

// selectHistory returns history from the branch that issued baseEpoch on.
func selectHistory(history *wire.History, baseEpoch uint64) *wire.History {
	if history == nil {
		return nil
	}
	return replaceBranches(history, history.Branches[max(findBranch(history.Branches, baseEpoch), 0):])
}

func replaceBranches(history *wire.History, branches []*wire.Branch) *wire.History {
	return &wire.History{Branches: branches, IsConfirmed: history.IsConfirmed, Mismatch: history.Mismatch}
}
