package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
)

// FindLedger returns the reported positions of the local replica of a group, or nil. The replica refuses requests while it lacks one.
func (s *Service) FindLedger(groupID uint32) *witness.Ledger {
	if g := s.getGroup(groupID); g != nil {
		return g.ledger
	}
	return nil
}

// RecordWitnessedCommit adds position, which may be nil, to the ledger of a group.
func (s *Service) RecordWitnessedCommit(groupID uint32, position *wire.CommitPosition) {
	s.FindLedger(groupID).RecordPosition(position)
}

// HasCommits reports whether the node has a replica of the group that has positions, or need not have them.
func (s *Service) HasCommits(groupID uint32, positions []*wire.CommitPosition) bool {
	g := s.getGroup(groupID)
	return g != nil && g.checkEvidence(witness.Evidence{Positions: positions}) == nil
}

// LacksFence reports whether the local replica of an index group lacks a fence or a witnessed entry that the group has committed.
func (s *Service) LacksFence(groupID uint32) bool {
	g := s.getGroup(groupID)
	return g != nil && g.checkEvidence(g.getEvidence()) != nil
}

func (g *group) getEvidence() witness.Evidence {
	return witness.Evidence{Floor: g.service.options.Maps.Get().GetRequiredFloor(g.id), Positions: g.ledger.ListUnverified()}
}

func (g *group) checkEvidence(evidence witness.Evidence) error {
	return g.ledger.CheckEvidence(witness.Replica{
		GroupID: g.id, EpochFloor: g.machine.GetSummary().EpochFloor, Log: g.replica,
		HistoryStartEpoch: g.service.options.Maps.Get().Groups[g.id].GetHistoryStartEpoch(),
	}, evidence)
}

// detectRollback reports whether the group has lost committed entries. The barrier excludes a deposed leader, which is only behind.
func (g *group) detectRollback(done func(isRolledBack bool, err error)) {
	evidence := g.getEvidence()
	if g.checkEvidence(evidence) == nil {
		done(false, nil)
		return
	}
	g.replica.ReadBarrier(func(err error) { done(g.checkEvidence(evidence) != nil, classifyError(err)) })
}

// recordCommit calls done once the witnesses have position, which may be nil.
func (g *group) recordCommit(position *wire.CommitPosition, done func()) {
	if record := g.service.options.RecordCommit; record != nil && position != nil {
		record(g.id, position, done)
		return
	}
	done()
}

// getAppliedPosition returns nil on a replica that has lost its state.
func (g *group) getAppliedPosition() *wire.CommitPosition {
	current, index := g.service.options.Maps.Get(), g.machine.GetSummary().AppliedIndex
	term, err := g.replica.ReadEntryTerm(index)
	if err != nil || term == 0 {
		return nil
	}
	position := &wire.CommitPosition{Term: term, Index: index, HistoryStartEpoch: current.Groups[g.id].GetHistoryStartEpoch()}
	g.ledger.RecordApplied(position)
	return position
}
