package index

import "github.com/corvane/certkv/internal/wire"

// BuildLossEntry implements consensus.LossRecorder. The lost entries may have issued versions, raised the epoch
// floor and released spans, so the group suspends itself until a route repair has corrected all three.
func (m *machine) BuildLossEntry([]uint32) []byte {
	return encodeEntry(&wire.IndexEntry{IsSuspension: true})
}
