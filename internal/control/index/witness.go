package index

import (
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// witnessedCommits holds, by term, the highest position that a witness has reported. Unlike a fence, it reveals a
// rollback that loses a single write.
type witnessedCommits struct {
	mutex           sync.Mutex
	unverified      map[uint64]*wire.CommitPosition
	verifiedIndexes map[uint64]uint64
}

func newWitnessedCommits() *witnessedCommits {
	return &witnessedCommits{unverified: map[uint64]*wire.CommitPosition{}, verifiedIndexes: map[uint64]uint64{}}
}

// RecordWitnessedCommit makes the local replica of a group refuse requests while it lacks position, which may be nil.
func (s *Service) RecordWitnessedCommit(groupID uint32, position *wire.CommitPosition) {
	g := s.getGroup(groupID)
	if g == nil || position == nil {
		return
	}
	w := g.witnessed
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if position.Index > max(w.verifiedIndexes[position.Term], w.unverified[position.Term].GetIndex()) {
		w.unverified[position.Term] = position
	}
}

// VerifyCommit is RecordWitnessedCommit, and reports whether the local replica has position or need not have it.
func (s *Service) VerifyCommit(groupID uint32, position *wire.CommitPosition) bool {
	s.RecordWitnessedCommit(groupID, position)
	g := s.getGroup(groupID)
	return g != nil && g.checkCommits([]*wire.CommitPosition{position}) == nil
}

// LacksWitnessedCommit reports whether the local replica of a group lacks an entry that a witness has reported.
func (s *Service) LacksWitnessedCommit(groupID uint32) bool {
	g := s.getGroup(groupID)
	return g != nil && g.checkCommits(g.witnessed.listUnverified()) != nil
}

func (w *witnessedCommits) listUnverified() []*wire.CommitPosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unverified) == 0 {
		return nil
	}
	return slices.Collect(maps.Values(w.unverified))
}

func (w *witnessedCommits) resolvePosition(position *wire.CommitPosition, isVerified bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unverified[position.Term] == position {
		delete(w.unverified, position.Term)
	}
	if isVerified {
		w.verifiedIndexes[position.Term] = max(w.verifiedIndexes[position.Term], position.Index)
	}
}

// checkCommits fails if the replica lacks one of positions, unless an operator has since accepted a loss.
func (g *group) checkCommits(positions []*wire.CommitPosition) error {
	for _, position := range positions {
		isRequired := position.HistoryStartEpoch >= g.service.options.Maps.Get().Groups[g.id].GetHistoryStartEpoch()
		if isRequired {
			hasEntry, err := g.replica.HasEntry(position.Term, position.Index)
			if err != nil {
				return rpc.Errorf(rpc.CodeUnavailable, "read the term of entry %d of group %d: %v", position.Index, g.id, err)
			}
			if !hasEntry {
				return rpc.Errorf(rpc.CodeUnavailable, "group %d lacks entry %d of term %d, which it has committed", g.id, position.Index, position.Term)
			}
		}
		g.witnessed.resolvePosition(position, isRequired)
	}
	return nil
}

// recordCommit calls done once the witnesses have the applied position.
func (g *group) recordCommit(done func()) {
	if record := g.service.options.RecordCommit; record != nil {
		if position := g.getAppliedPosition(); position != nil {
			record(g.id, position, done)
			return
		}
	}
	done()
}

// getAppliedPosition returns nil below feature level 2, and on a replica that has lost its state.
func (g *group) getAppliedPosition() *wire.CommitPosition {
	current, index := g.service.options.Maps.Get(), g.machine.GetSummary().AppliedIndex
	if !current.HasFeatureLevel(release.FeatureLevel2) {
		return nil
	}
	term, err := g.replica.ReadEntryTerm(index)
	if err != nil || term == 0 {
		return nil
	}
	position := &wire.CommitPosition{Term: term, Index: index, HistoryStartEpoch: current.Groups[g.id].GetHistoryStartEpoch()}
	g.witnessed.resolvePosition(position, true)
	return position
}
