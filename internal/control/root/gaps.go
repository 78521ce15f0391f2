package root

import (
	"iter"

	"github.com/corvane/certkv/internal/cluster/body"
)

// A gap is a member's possible lack of a copy. Recording one starts no pass and no epoch, so it can commit at once,
// while the scheduler selects the time of the pass.

// NewClusterWideGaps returns the gaps that a gateway can leave when it ends with writes in flight.
func NewClusterWideGaps() *RecordGaps {
	return &RecordGaps{Prefixes: []uint32{body.Prefix{}.Encode()}}
}

// ResolveGaps yields the placement group index and the slot of each member that gaps names.
func (s *State) ResolveGaps(gaps *RecordGaps) iter.Seq2[int, int] {
	return func(yield func(index, slot int) bool) {
		for position, prefix := range gaps.Prefixes {
			for index, end := s.ResolvePrefix(prefix); index < end; index++ {
				for slot, nodeID := range s.Map.PlacementGroups[index].Members {
					if (position >= len(gaps.NodeIds) || gaps.NodeIds[position] == nodeID) && !yield(index, slot) {
						return
					}
				}
			}
		}
	}
}

// HasOpenGap reports whether a member has a recorded gap that no required pass covers yet.
func (s *State) HasOpenGap(index, slot int) bool {
	epochs := s.Progress[index].GapEpochs
	return len(epochs) > 0 && epochs[slot] > s.GetRequiredFloor(index, slot)
}

func (t *transaction) recordGaps(gaps *RecordGaps) {
	for index, slot := range t.ResolveGaps(gaps) {
		if t.HasOpenGap(index, slot) {
			continue // Only a future epoch can close it, which covers this report too.
		}
		progress := t.editProgress(index)
		if len(progress.GapEpochs) == 0 {
			progress.GapEpochs = make([]uint64, body.Replication.MemberCount)
		}
		progress.GapEpochs[slot] = t.Map.Epoch + 1
	}
}
