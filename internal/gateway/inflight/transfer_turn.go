package inflight

import (
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// maxTurnBytes is about what a transfer has in flight.
const maxTurnBytes = 2 << 20

// MultiplexedInput is an Input that may share its connection with others.
type MultiplexedInput interface {
	// GetSharedOutput returns nil if it does not.
	GetSharedOutput() SharedOutput
}

// SharedOutput is a connection whose requests share its credit, and on which large values take turns.
type SharedOutput interface {
	GetTransferTurns() *fairshare.Pool
	HoldTransferTurn(fairshare.Lease)
	// IsCrowding is that of admission.Request.
	IsCrowding() bool
}

func (r *Request) getSharedOutput() SharedOutput {
	if input, isMultiplexed := r.Input.(MultiplexedInput); isMultiplexed {
		return input.GetSharedOutput()
	}
	return nil
}

// WaitForTransferTurn precedes the reading of a value of up to size bytes, from the client or for it.
func (r *Request) WaitForTransferTurn(size int) (err error) {
	output := r.getSharedOutput()
	if output == nil {
		return nil
	}
	size = min(size, maxTurnBytes)
	lease, ok := output.GetTransferTurns().TryAcquire(r.Tenant.ID, int64(size))
	if !ok {
		startOffset := r.timing.assigned
		lease, err = admission.WaitForTransferTurn(output.GetTransferTurns(), r.Describe(), size)
		r.EndStage(StageQueue)
		r.timing.turnWait += r.timing.assigned - startOffset
	}
	output.HoldTransferTurn(lease)
	return err
}
