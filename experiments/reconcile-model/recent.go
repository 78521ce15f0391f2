package main

import "fmt"

// recentState describes the one gateway that sends every put, and the pass after its crash.
type recentState struct {
	putFloor     uint8 // in the gateway's map when its first store started
	settledFloor uint8 // of its last heartbeat
	fenceEpoch   uint8 // 0 until it has crashed
	doneNodes    uint8
	// Per index group: the floor under which it applied the last put that it remembers, or 0, and the lowest
	// floor for which it remembers all.
	commitFloors, completeFloors [2]uint8
}

func (m *model) generateRecentSteps(s *state) {
	if !m.crashesGateway {
		return
	}
	for g := range uint8(2) {
		if s.recent.commitFloors[g] != 0 {
			t := m.cloneState(s)
			t.recent.commitFloors[g], t.recent.completeFloors[g] = 0, s.groups[g].floor+1
			m.emitState(t, actionForgetCommits, g, 0)
		}
	}
	if s.recent.fenceEpoch != 0 {
		for n := range uint8(len(m.domains)) {
			m.generateRecentPass(s, n)
		}
		return
	}
	t := m.cloneState(s)
	t.recent.settledFloor = s.maps[s.epoch].floor
	isUnanswered := s.recent.putFloor != 0 && s.maps[s.puts[0].epoch].members&^m.findDurableCopies(s) != 0
	if isUnanswered && m.recentOldestWrite {
		t.recent.settledFloor = s.recent.putFloor
	}
	m.emitState(t, actionReportSettledFloor, t.recent.settledFloor, 0)
	if s.epoch < maxEpoch && s.recent.settledFloor != 0 {
		t = m.cloneState(s)
		publishMap(t)
		t.recent.fenceEpoch = t.epoch
		m.emitState(t, actionCrashGateway, t.epoch, 0)
	}
}

// listRecentCommits reads all groups at once, because no answer changes after the fence, except to a gap.
func (m *model) listRecentCommits(s *state) (isListed bool) {
	for g := range uint8(2) {
		if s.recent.completeFloors[g] > s.recent.settledFloor && m.recentGapCheck {
			return s.liveKeys != 0
		}
		isOwner := s.groups[g].rangeState == rangeActive || s.groups[g].rangeState == rangeFrozen
		isListed = isListed || s.recent.commitFloors[g] >= s.recent.settledFloor && (isOwner || m.recentUnownedKeys)
	}
	return isListed
}

func (m *model) generateRecentPass(s *state, n uint8) {
	current := s.maps[s.epoch]
	isDue := (current.members&^s.recent.doneNodes)>>n&1 == 1 && (current.floor >= s.recent.fenceEpoch || !m.recentFence)
	if !isDue || s.nodes[n].isDown || s.nodes[n].tasks[0].phase != phaseIdle {
		return
	}
	t := m.cloneState(s)
	node := &t.nodes[n]
	node.mapEpoch = s.epoch
	switch isListed := m.listRecentCommits(s); {
	case isListed && m.findDurableCopies(s)&(current.members|current.previous) != 0:
		node.copyState = copyDurable
	case !isListed && !m.recentKeepsCopies && node.pinEpoch < current.floor:
		deleteCopy(t, n)
	}
	node.hasReportedDone = node.hasReportedDone || !m.recentIsNotDone
	t.recent.doneNodes |= 1 << n
	m.emitState(t, actionRecentPass, n, node.copyState)
}

// hasGapAfterRecentPass exempts a member that still owes a full pass, and a put of another gateway.
func (m *model) hasGapAfterRecentPass(s *state) bool {
	for n := range m.domains {
		isChecked := (s.recent.doneNodes&s.maps[s.epoch].members)>>n&1 == 1 && s.nodes[n].hasReportedDone
		if isChecked && s.nodes[n].copyState != copyDurable && !m.isFirstPutCommitted {
			return true
		}
	}
	return false
}

func (a action) describeRecentStep() string {
	switch a.kind {
	case actionForgetCommits:
		return fmt.Sprintf("g%d: forgets its recent commits", a.first)
	case actionReportSettledFloor:
		return fmt.Sprintf("gateway: reports settled_floor=%d", a.first)
	case actionCrashGateway:
		return fmt.Sprintf("gateway: crashes; the recent pass needs a fence of epoch %d", a.first)
	default:
		return fmt.Sprintf("n%d: recent pass, has_copy=%t", a.first, a.second == copyDurable)
	}
}
