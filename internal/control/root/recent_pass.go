package root

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// A gateway process that ends without a final heartbeat may have abandoned third writes. Index groups applied those
// puts under its settled floor or a later one, so a recent pass over these floors closes its gaps.

// GetGatewayProgress returns the record of the node's registered process, or nil.
func (s *State) GetGatewayProgress(node *wire.Node) *GatewayProgress {
	position, isFound := s.findGateway(node.Id)
	if !isFound || s.Header.Gateways[position].Incarnation != node.Incarnation {
		return nil
	}
	return s.Header.Gateways[position]
}

func (s *State) findGateway(nodeID uint32) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.Header.Gateways, nodeID, func(progress *GatewayProgress, nodeID uint32) int {
		return cmp.Compare(progress.NodeId, nodeID)
	})
}

func (t *transaction) updateGateways(command *UpdateGateways) {
	if t.Header.RecentPass.GetFenceEpoch() == command.FinishedFenceEpoch {
		t.Header.RecentPass = nil
	}
	for _, report := range command.Reports {
		node, err := t.getIncarnation(report.NodeId, report.Incarnation)
		if err != nil {
			continue
		}
		progress := t.GetGatewayProgress(node)
		if progress == nil {
			position, _ := t.findGateway(node.Id)
			progress = &GatewayProgress{NodeId: node.Id, Incarnation: node.Incarnation}
			t.Header.Gateways = slices.Insert(t.Header.Gateways, position, progress)
		}
		progress.SettledFloor = max(progress.SettledFloor, min(report.SettledFloor, t.Map.EpochFloor))
		progress.IsFinished = progress.IsFinished || report.IsFinished
	}
	for _, nodeID := range command.SilentNodeIds {
		position, isFound := t.findGateway(nodeID)
		if !isFound {
			continue
		}
		// The process may still be writing, but any put that the pass misses is applied under the current floor or later.
		progress := t.Header.Gateways[position]
		t.startRecentPass(progress.SettledFloor, true)
		progress.SettledFloor, progress.CoveredMs = t.Map.EpochFloor, t.Header.ClockMs
	}
}

// startRecentPass includes the pass that is in progress.
func (t *transaction) startRecentPass(startFloor uint64, isPrecaution bool) {
	if open := t.Header.RecentPass; open != nil {
		startFloor, isPrecaution = min(startFloor, open.StartFloor), isPrecaution && open.IsPrecaution
	}
	t.Header.RecentPass = &RecentPass{StartFloor: startFloor, FenceEpoch: t.requestFence(), IsPrecaution: isPrecaution}
}

// endGatewayProcess precedes the replacement or removal of node. It requires feature level 3.
func (t *transaction) endGatewayProcess(node *wire.Node) {
	progress := t.GetGatewayProgress(node)
	switch {
	case progress.GetIsFinished():
	case progress.GetSettledFloor() == 0:
		t.recordGaps(NewClusterWideGaps())
	default:
		t.startRecentPass(progress.SettledFloor, false)
	}
	t.Header.Gateways = slices.DeleteFunc(t.Header.Gateways, func(other *GatewayProgress) bool { return other.NodeId == node.Id })
}

// HasRecentPasses reports whether the state machine covers the gaps of a registered gateway process that ends.
func (s *State) HasRecentPasses() bool { return s.HasFeatureLevel(release.FeatureLevel3) }
