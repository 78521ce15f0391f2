package state

import (
	"github.com/corvane/certkv/internal/cluster/wire"
)

// BuildLossEntry implements consensus.LossRecorder. The lost entries may have issued versions, raised the epoch
// floor and released spans, so the group suspends itself until a route repair has corrected all three.
func (m *Machine) BuildLossEntry([]uint32) []byte {
	return EncodeEntry(&wire.IndexEntry{IsSuspension: true})
}
