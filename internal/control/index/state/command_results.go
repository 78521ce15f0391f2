package state

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// resultKind says what a stored result records. A command has a different id for each kind, so one table holds them
// all, and a record of any release or group is found under the same id.
type resultKind uint8

const (
	// requestResult is the outcome of a request.
	requestResult resultKind = iota
	// absentSourceResult is a copy's 404. Its id includes the fingerprint, because the caller may go on to upload the
	// value under the same Idempotency-Key.
	absentSourceResult
	// cancellationResult refuses the attempts with one deadline. Later attempts and calls reuse the request id.
	cancellationResult
	// contentResult has the key's version after the last committed request with a content id, or 0 after a delete.
	contentResult
	// pendingCountResult counts the first attempts with a content id that may still arrive.
	pendingCountResult
)

func getResultID(kind resultKind, c *command) requestID {
	if kind == contentResult || kind == pendingCountResult {
		id := requestID(c.Identity.ContentId)
		if kind == pendingCountResult {
			id[0] ^= 1
		}
		return id
	}
	id := requestID(c.Identity.RequestId)
	switch kind {
	case absentSourceResult:
		binary.LittleEndian.PutUint64(id[:], binary.LittleEndian.Uint64(id[:])^c.Identity.Fingerprint)
	case cancellationResult:
		binary.LittleEndian.PutUint64(id[8:], binary.LittleEndian.Uint64(id[8:])^uint64(c.Deadline.ElapsedMs))
	default:
	}
	return id
}

// findResult returns the zero result and false if there is none, or if it has expired.
func (m *Machine) findResult(kind resultKind, c *command) (storedResult, bool) {
	if stored, ok := m.results.find(getResultID(kind, c), m.next.GetElapsedMs()); ok {
		return stored, true
	}
	return storedResult{}, false
}

// findOutcome returns the outcome of any earlier attempt of c.
func (m *Machine) findOutcome(c *command) (Outcome, bool) {
	if c.Identity.IsCopy {
		if stored, ok := m.findResult(absentSourceResult, c); ok {
			return stored.getOutcome(c.Identity.Fingerprint), true
		}
	}
	stored, ok := m.findResult(requestResult, c)
	return stored.getOutcome(c.Identity.Fingerprint), ok
}

// recordOutcome stores the results of c. commandCount is that of its entry.
func (m *Machine) recordOutcome(c *command, commandCount int, outcome Outcome) {
	m.storeContentResults(c, commandCount+2*c.position, outcome)
	kind := requestResult
	if c.Mutations[0].GetAbsentSource() != nil {
		kind = absentSourceResult
	}
	keepUntilMs := max(c.Deadline.ElapsedMs, m.getRetentionEnd(c.Identity.KeepUntilMs, c.Identity.RetentionMs))
	m.storeResult(kind, c, c.position, storedResult{outcome, c.Identity.Fingerprint, keepUntilMs})
}

// getRetentionEnd returns an elapsed time that is at least keepUntilMs, and at least retentionMs from now.
func (m *Machine) getRetentionEnd(keepUntilMs int64, retentionMs uint32) int64 {
	elapsedMs := m.next.GetElapsedMs()
	return roundRetentionEnd(max(keepUntilMs, elapsedMs+int64(retentionMs)), elapsedMs)
}

// storeResult also tells a running move about each key. Each call for a request needs its own position in the entry.
func (m *Machine) storeResult(kind resultKind, c *command, position int, result storedResult) {
	record := resultRecord{getResultID(kind, c), store.GetTenantID(c.GetFirstKey()), result}
	m.results.add(record)
	// The high bits count a command's keys or its increments. It has several of one at most.
	number := uint64(c.requestIndex)<<32 | uint64(position)
	for key := range c.IterateKeys {
		if m.next.IsMoving(key, PhaseExporting) {
			m.set(store.AppendNumberedKey(nil, store.ChangePrefix, m.next.AppliedIndex, number), append(record.appendTo(nil), key...))
		}
		number += 1 << 32
	}
}

// cancelAttempts requires that the request has no stored result. That proves that no attempt was executed only until
// their deadline, after which a result may have expired. The cancellation is stored for as long, since the range may return.
func (m *Machine) cancelAttempts(c *command) Outcome {
	if c.Deadline.ElapsedMs < m.next.GetElapsedMs() {
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED}
	}
	canceled := Outcome{Status: wire.WriteStatus_WRITE_STATUS_CANCELED}
	m.storeResult(cancellationResult, c, c.position, storedResult{Outcome: canceled, keepUntilMs: c.Deadline.ElapsedMs})
	return canceled
}

func (m *Machine) isAttemptCanceled(c *command) bool {
	return m.results.hasCancellation(getResultID(cancellationResult, c), c.Deadline.ElapsedMs)
}
