package state

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// getCancellationID includes the deadline, because later attempts and calls reuse the request id.
func getCancellationID(write *wire.LoggedWrite, deadlineMs int64) requestID {
	id := requestID(write.RequestId)
	binary.LittleEndian.PutUint64(id[8:], binary.LittleEndian.Uint64(id[8:])^uint64(deadlineMs))
	return id
}

// cancelAttempts requires that the request has no stored result. That proves that no attempt was executed only until
// their deadline, after which a result may have expired. The cancellation is stored for as long, since the range may return.
func (m *Machine) cancelAttempts(write *wire.LoggedWrite, position int) Outcome {
	if write.CanceledDeadlineMs < m.next.GetElapsedMs() {
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED}
	}
	id, canceled := getCancellationID(write, write.CanceledDeadlineMs), Outcome{Status: wire.WriteStatus_WRITE_STATUS_CANCELED}
	m.storeResult(&wire.LoggedWrite{Key: write.Key, RequestId: id[:], DeadlineMs: write.CanceledDeadlineMs}, position, canceled)
	return canceled
}

func (m *Machine) isAttemptCanceled(write *wire.LoggedWrite) bool {
	return m.results.hasResultUntil(getCancellationID(write, write.DeadlineMs), write.DeadlineMs)
}
