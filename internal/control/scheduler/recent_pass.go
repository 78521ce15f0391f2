package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// The pass for a silent gateway repeats this often, so that the index groups still remember the puts since the last one
// when the gateway is restarted or removed.
const silentGatewayInterval = 30 * time.Second

// planGateways replicates the gateways' progress, and starts and ends recent passes. It must follow planGaps in its entry.
func (s *Scheduler) planGateways() []*root.Command {
	if !s.state.HasRecentPasses() || s.state.Map.CheckHistory() != nil {
		return nil
	}
	update, open := &root.UpdateGateways{}, s.state.Header.RecentPass
	if open != nil && !s.isRecentPassOwed() {
		update.FinishedFenceEpoch = open.FenceEpoch
	}
	for _, node := range s.nodes {
		if node.Role != wire.Role_ROLE_GATEWAY || node.isRemoved() {
			continue
		}
		recorded, isFinished := s.state.GetGatewayProgress(node.Node), node.finishedIncarnation == node.Incarnation
		switch {
		case recorded.GetIsFinished():
		case isFinished || min(node.settledFloor, s.state.Map.EpochFloor) > recorded.GetSettledFloor():
			update.Reports = append(update.Reports, &root.GatewayProgress{
				NodeId: node.Id, Incarnation: node.Incarnation, SettledFloor: node.settledFloor, IsFinished: isFinished,
			})
		case open == nil && recorded != nil && !node.isUp() && s.isSilenceUncovered(node, recorded):
			update.SilentNodeIds = append(update.SilentNodeIds, node.Id)
		}
	}
	if update.SizeVT() == 0 {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_UpdateGateways{UpdateGateways: update}}}
}

func (s *Scheduler) isSilenceUncovered(node *observedNode, recorded *root.GatewayProgress) bool {
	return recorded.CoveredMs < node.StateChangedMs || s.state.Header.ClockMs-recorded.CoveredMs >= silentGatewayInterval.Milliseconds()
}

func (s *Scheduler) isRecentPassOwed() bool {
	return s.state.Map.EpochFloor < s.state.Header.RecentPass.FenceEpoch ||
		slices.ContainsFunc(s.nodes, func(node *observedNode) bool { return slices.ContainsFunc(node.memberships, s.owesRecentPass) })
}

// owesRecentPass is false for a member that has done or owes a full pass after the fence. One that is not up owes that
// from its return on, and so does its replacement.
func (s *Scheduler) owesRecentPass(member membership) bool {
	open, node := s.state.Header.RecentPass, s.getMemberNode(member)
	if open == nil || !node.isUp() || node.completedFloors[member.index].recentFenceEpoch == open.FenceEpoch {
		return false
	}
	return max(s.getDoneFloor(member), s.state.GetRequiredFloor(member.index, member.slot)) < open.FenceEpoch
}

// observeRecentReport records no floor, because the pass has not listed the older bodies.
func (s *Scheduler) observeRecentReport(node *observedNode, index int, report *wire.ReconcileReport) {
	open := s.state.Header.RecentPass
	if open != nil && report.RecentFloor <= open.StartFloor && report.EpochFloor >= open.FenceEpoch {
		result := node.completedFloors[index]
		result.recentFenceEpoch = open.FenceEpoch
		node.completedFloors[index] = result
	}
}

// lacksRecentPass reports whether a member of a placement group may lack a copy from a gateway process that has ended.
func (s *Scheduler) lacksRecentPass(index int) bool {
	if open := s.state.Header.RecentPass; open == nil || open.IsPrecaution {
		return false
	}
	for slot := range s.state.Map.PlacementGroups[index].Members {
		if s.owesRecentPass(membership{index, slot}) {
			return true
		}
	}
	return false
}
