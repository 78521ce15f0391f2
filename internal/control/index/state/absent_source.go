package state

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func isSourceAbsent(write *wire.LoggedWrite) bool { return write.IsCopy && len(write.Head) == 0 }

// getAbsentSourceID returns the id of a copy's 404. It includes the fingerprint, because the caller may go on to upload
// the value under the same Idempotency-Key.
func getAbsentSourceID(write *wire.LoggedWrite) requestID {
	id := requestID(write.RequestId)
	binary.LittleEndian.PutUint64(id[:], binary.LittleEndian.Uint64(id[:])^write.Fingerprint)
	return id
}

func getResultID(write *wire.LoggedWrite) requestID {
	if isSourceAbsent(write) {
		return getAbsentSourceID(write)
	}
	return requestID(write.RequestId)
}

// findForWrite returns the result of any earlier attempt of write.
func (t *resultTable) findForWrite(write *wire.LoggedWrite, timeMs int64) (storedResult, bool) {
	if write.IsCopy {
		if stored, ok := t.find(getAbsentSourceID(write), timeMs); ok {
			return stored, true
		}
	}
	return t.find(requestID(write.RequestId), timeMs)
}
