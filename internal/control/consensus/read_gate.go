package consensus

import "github.com/corvane/certkv/internal/platform/eventloop"

// GetReadGate returns the gate through which jobs of Options.Loop may read the stores of a group, or nil without a loop.
// Its waits are the opens and reads of tables. So a job must not take a lock that is held while a batch commits.
func (h *Host) GetReadGate(groupID uint32) *eventloop.WaitGate {
	if h.options.Loop == nil {
		return nil
	}
	gate, _ := h.readGates.LoadOrStore(groupID, h.options.Loop.NewWaitGate())
	return gate.(*eventloop.WaitGate)
}
