package state

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// admitsMoveStep lets a sealed group only end its move in a way that changes no owner.
func (s *Summary) admitsMoveStep(step *wire.StepMoveRequest) bool {
	moveNumber := s.Ownership.Move.GetNumber()
	if step.Number == moveNumber && !step.Span.EqualVT(s.Ownership.Move.Span) {
		return false // An assignment discards several spans under one number.
	}
	isEnding := step.Number == moveNumber && (step.Phase == PhaseCanceled || step.Phase == PhasePurged || step.Phase == PhaseDiscarded)
	return !s.Ownership.Recovery.GetIsSuspended() && (isEnding || s.Ownership.Recovery.GetSealNumber() <= moveNumber)
}

// editOwnership returns a writable copy of the ownership, which the caller ends with saveOwnership.
func (m *Machine) editOwnership() *wire.Ownership {
	m.next.Ownership = m.next.Ownership.CloneVT()
	m.next.Ownership.Recovery = cmp.Or(m.next.Ownership.Recovery, &wire.RecoveryState{})
	return m.next.Ownership
}

// applySuspension also voids a seal, because the lost entries may have followed it.
func (m *Machine) applySuspension() error {
	ownership := m.editOwnership()
	ownership.Recovery.IsSuspended, ownership.Recovery.SealNumber = true, 0
	m.resetHistories()
	return m.saveOwnership(ownership.Spans, ownership.Move)
}

func (m *Machine) applyRepair(request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	ownership := m.editOwnership()
	switch recovery := ownership.Recovery; {
	case request.Number <= ownership.Move.GetNumber():
	case request.Assignment == nil:
		recovery.SealNumber = max(recovery.SealNumber, request.Number)
		m.next.lastVersion = max(m.next.lastVersion, request.Number)
	case request.Number == recovery.SealNumber:
		m.assignSpans(ownership, request)
	}
	err := m.saveOwnership(ownership.Spans, ownership.Move)
	saved := m.next.Ownership
	return &wire.RepairGroupResponse{Spans: saved.Spans, Progress: saved.Move, Recovery: saved.Recovery, Handover: m.buildHandover()}, err
}

// assignSpans abandons the group's move, and discards every span in which it may have heads that it does not own.
func (m *Machine) assignSpans(ownership *wire.Ownership, request *wire.RepairGroupRequest) {
	stored := listStoredSpans(ownership)
	ownership.Spans = request.Assignment.Spans
	ownership.Recovery.IsSuspended, ownership.Recovery.DiscardedSpans = false, stored.Subtract(ownership.Spans)
	ownership.Move = &wire.MoveProgress{Number: request.Number, Phase: PhaseDiscarded}
	m.next.rescanIndex = m.next.AppliedIndex
	m.resetHistories() // An accepted rollback suspends no group.
	m.deleteRange(store.GetPrefixBounds(store.ChangePrefix))
	if routesEpoch := request.Assignment.Handover.GetRoutesEpoch(); routesEpoch != 0 {
		// The assignment may return a span, and a lost entry or record may have done so.
		ownership.Imports, ownership.RoutesEpochFloor = nil, routesEpoch
	}
	if handover := request.Assignment.Handover; handover != nil {
		m.acceptHandover(handover)
	}
}

// discardNextSpan lets a settled move continue with the next span that an assignment took away.
func discardNextSpan(ownership *wire.Ownership) {
	if spans := ownership.Recovery.GetDiscardedSpans(); len(spans) > 0 && IsSettled(ownership.Move) {
		ownership.Move.Span, ownership.Move.Phase, ownership.Recovery.DiscardedSpans = spans[0], PhaseDiscarding, spans[1:]
	}
}
