package witness

import (
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Evidence is what other nodes know that an index group has committed.
type Evidence struct {
	// Floor is an epoch floor. Each fence requires its predecessor, so a group that has lost one never reaches a later one.
	Floor uint64
	// Positions, unlike Floor, reveal the loss of a single write.
	Positions []*wire.CommitPosition
}

// Replica is the local replica of an index group.
type Replica struct {
	GroupID    uint32
	EpochFloor uint64
	// HistoryStartEpoch is the group's in the map. An operator has accepted the loss of positions with a lower one.
	HistoryStartEpoch uint64
	Log               interface {
		HasEntry(term, index uint64) (bool, error)
	}
}

// Ledger holds, by term, the highest reported position of one group until the local replica is found to have it.
// It is safe for concurrent use. A nil Ledger records and lists nothing.
type Ledger struct {
	mutex           sync.Mutex
	unverified      map[uint64]*wire.CommitPosition
	verifiedIndexes map[uint64]uint64
}

// NewLedger returns an empty ledger.
func NewLedger() *Ledger {
	return &Ledger{unverified: map[uint64]*wire.CommitPosition{}, verifiedIndexes: map[uint64]uint64{}}
}

// RecordPosition adds a reported position, which may be nil.
func (l *Ledger) RecordPosition(position *wire.CommitPosition) {
	if l == nil || position == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position.Index > max(l.verifiedIndexes[position.Term], l.unverified[position.Term].GetIndex()) {
		l.unverified[position.Term] = position
	}
}

// RecordApplied spares later reports of position a read of the log.
func (l *Ledger) RecordApplied(position *wire.CommitPosition) { l.resolvePosition(position, true) }

// ListUnverified returns the reported positions that no CheckEvidence has found yet, in the order of their terms.
func (l *Ledger) ListUnverified() (positions []*wire.CommitPosition) {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unverified) == 0 {
		return nil
	}
	for _, term := range slices.Sorted(maps.Keys(l.unverified)) {
		positions = append(positions, l.unverified[term])
	}
	return positions
}

func (l *Ledger) resolvePosition(position *wire.CommitPosition, isVerified bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unverified[position.Term] == position {
		delete(l.unverified, position.Term)
	}
	if isVerified {
		l.verifiedIndexes[position.Term] = max(l.verifiedIndexes[position.Term], position.Index)
	}
}

// CheckEvidence fails if replica lacks a part of evidence whose loss no operator has accepted.
func (l *Ledger) CheckEvidence(replica Replica, evidence Evidence) error {
	if replica.EpochFloor < evidence.Floor {
		return rpc.Errorf(rpc.CodeUnavailable, "group %d has epoch floor %d, but has committed %d", replica.GroupID, replica.EpochFloor, evidence.Floor)
	}
	for _, position := range evidence.Positions {
		isRequired := position.HistoryStartEpoch >= replica.HistoryStartEpoch
		if isRequired {
			if err := replica.checkEntry(position); err != nil {
				return err
			}
		}
		l.resolvePosition(position, isRequired)
	}
	return nil
}

func (r Replica) checkEntry(position *wire.CommitPosition) error {
	hasEntry, err := r.Log.HasEntry(position.Term, position.Index)
	if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "read the term of entry %d of group %d: %v", position.Index, r.GroupID, err)
	}
	if !hasEntry {
		return rpc.Errorf(rpc.CodeUnavailable, "group %d lacks entry %d of term %d, which it has committed", r.GroupID, position.Index, position.Term)
	}
	return nil
}
