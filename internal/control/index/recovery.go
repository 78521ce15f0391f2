package index

import (
	"cmp"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/wire"
)

// RepairGroup serves wire.RepairGroup.
func (s *Service) RepairGroup(request *wire.RepairGroupRequest, reply func(*wire.RepairGroupResponse, error)) {
	g, _, err := s.getLedGroupUnchecked(request.GroupId)
	if err == nil {
		err = g.checkFloor(g.getRequiredFloor()) // request.EpochFloor would erase the evidence of a rollback.
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.propose(&wire.IndexEntry{Repair: request, EpochFloor: request.EpochFloor}, func(result any, err error) {
		response, _ := result.(*wire.RepairGroupResponse)
		g.maintainer.task.Schedule(purgeInterval)
		reply(response, err)
	})
}

// admitsMoveStep lets a sealed group only end its move in a way that changes no owner.
func (s *state) admitsMoveStep(step *wire.StepMoveRequest) bool {
	moveNumber := s.ownership.Move.GetNumber()
	if step.Number == moveNumber && !step.Span.EqualVT(s.ownership.Move.Span) {
		return false // An assignment discards several spans under one number.
	}
	isEnding := step.Number == moveNumber && (step.Phase == phaseCanceled || step.Phase == phasePurged || step.Phase == phaseDiscarded)
	return !s.ownership.Recovery.GetIsSuspended() && (isEnding || s.ownership.Recovery.GetSealNumber() <= moveNumber)
}

// editOwnership returns a writable copy of the ownership, which the caller ends with saveOwnership.
func (m *machine) editOwnership() *wire.Ownership {
	m.next.ownership = m.next.ownership.CloneVT()
	m.next.ownership.Recovery = cmp.Or(m.next.ownership.Recovery, &wire.RecoveryState{})
	return m.next.ownership
}

// applySuspension also voids a seal, because the lost entries may have followed it.
func (m *machine) applySuspension() error {
	ownership := m.editOwnership()
	ownership.Recovery.IsSuspended, ownership.Recovery.SealNumber = true, 0
	return m.saveOwnership(ownership.Spans, ownership.Move)
}

func (m *machine) applyRepair(request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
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
	saved := m.next.ownership
	return &wire.RepairGroupResponse{Spans: saved.Spans, Progress: saved.Move, Recovery: saved.Recovery, Handover: m.buildHandover()}, err
}

// assignSpans abandons the group's move, and discards every span in which it may have heads that it does not own.
func (m *machine) assignSpans(ownership *wire.Ownership, request *wire.RepairGroupRequest) {
	stored := keyspan.Set(ownership.Spans).Union(ownership.Recovery.DiscardedSpans)
	if hasUnownedHeads(ownership.Move) {
		stored = stored.Add(ownership.Move.Span)
	}
	ownership.Spans = request.Assignment.Spans
	ownership.Recovery.IsSuspended, ownership.Recovery.DiscardedSpans = false, stored.Subtract(ownership.Spans)
	ownership.Move = &wire.MoveProgress{Number: request.Number, Phase: phaseDiscarded}
	m.next.rescanIndex = m.next.appliedIndex
	m.deleteRange(getPrefixBounds(changePrefix))
	if handover := request.Assignment.Handover; handover != nil {
		m.acceptHandover(handover)
	}
}

// discardNextSpan lets a settled move continue with the next span that an assignment took away.
func discardNextSpan(ownership *wire.Ownership) {
	if spans := ownership.Recovery.GetDiscardedSpans(); len(spans) > 0 && isSettled(ownership.Move) {
		ownership.Move.Span, ownership.Move.Phase, ownership.Recovery.DiscardedSpans = spans[0], phaseDiscarding, spans[1:]
	}
}
