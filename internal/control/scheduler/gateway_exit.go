package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// A gateway process that ends without a final heartbeat may have abandoned a third write in any placement group.
// If it has registered, a recent pass closes those gaps from feature level 3 on. Otherwise a full pass does.

const (
	// An unregistered gateway process counts as ended once it has stored nothing for this long.
	unregisteredWriterTimeout = time.Minute
	unregisteredWriterProblem = "a gateway has served puts without reaching the root leader, so their third copies are unconfirmed; check the gateways' network"
)

// unregisteredWriter is a gateway process of which only storage nodes have reported.
type unregisteredWriter struct {
	nodeID     uint32
	reportedAt time.Time
}

// PlanRegistration returns the commands that register record, for one entry. A final heartbeat counts only in its own
// term, which has the gaps that it reported.
func (s *Scheduler) PlanRegistration(state *root.State, record *wire.Node, now time.Time) []*root.Command {
	s.observeState(state, now)
	register := &root.Command{Kind: &root.Command_RegisterNode{RegisterNode: record}}
	node := s.nodesByID[record.Id]
	isRefused := node != nil && node.isRemoved() || s.state.Map.CheckFeatureLevel(record.Release, record.MaxFeatureLevel) != nil
	if record.Role != wire.Role_ROLE_GATEWAY || isRefused { // Repeated refusals must start no passes.
		return []*root.Command{register}
	}
	hasCrashed := node != nil && node.Incarnation != record.Incarnation && node.Incarnation != node.finishedIncarnation
	if hasCrashed && !s.state.HasRecentPasses() {
		s.observeGaps(nil, root.NewClusterWideGaps(), now)
	}
	s.resolveUnregisteredWriters(record, now)
	return append(slices.Concat(s.planGaps(), s.planGateways()), register)
}

// resolveUnregisteredWriters forgets those that have registered, and records the gaps of those that are idle or
// that successor, which may be nil, replaces.
func (s *Scheduler) resolveUnregisteredWriters(successor *wire.Node, now time.Time) {
	maps.DeleteFunc(s.unregisteredWriters, func(incarnation uint64, writer unregisteredWriter) bool {
		if s.state.Map.Nodes[writer.nodeID].GetIncarnation() == incarnation {
			return true
		}
		hasEnded := successor.GetId() == writer.nodeID && successor.GetIncarnation() != incarnation || now.Sub(writer.reportedAt) >= unregisteredWriterTimeout
		if hasEnded {
			s.observeGaps(nil, root.NewClusterWideGaps(), now)
		}
		return hasEnded
	})
}

func (s *Scheduler) observeGatewayProcesses(reporter *observedNode, request *wire.HeartbeatRequest, now time.Time) {
	if request.IsFinal {
		reporter.finishedIncarnation = request.Incarnation
	}
	// Until a heartbeat has this term's nonce, the gateway may hold failed writes that only an earlier leader knew.
	if !reporter.reportClock.completeUntil.IsZero() {
		reporter.settledFloor = max(reporter.settledFloor, request.SettledFloor)
	}
	// This term cannot tell when these last wrote, so they count as idle unless it has a report of its own.
	for incarnation, nodeID := range request.RepeatedWriters {
		s.unregisteredWriters[incarnation] = unregisteredWriter{nodeID, s.unregisteredWriters[incarnation].reportedAt}
	}
	for incarnation, nodeID := range request.UnregisteredWriters {
		s.unregisteredWriters[incarnation] = unregisteredWriter{nodeID, now}
	}
	s.resolveUnregisteredWriters(nil, now)
}
