package state

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// contentRetentionMs covers two client timeouts of 60 s, and the last attempt.
	contentRetentionMs = 150_000
	// maxTieBreakMs bounds what a flood of equal writes adds to that. Beyond it, a retry may be refused needlessly.
	maxTieBreakMs = 1000
)

// findContentResult returns the result of the last commit with the content of write. In it, fingerprint counts the first
// attempts that may still arrive: one more with each committed retry, and one less with each refused first attempt.
func (m *Machine) findContentResult(write *wire.LoggedWrite) storedResult {
	if len(write.ContentId) == 0 {
		return storedResult{}
	}
	if stored, ok := m.results.find(requestID(write.ContentId), m.next.GetElapsedMs()); ok {
		return stored
	}
	return storedResult{}
}

// mayRepeatCommit reports whether another attempt of the client's call may have committed.
func (m *Machine) mayRepeatCommit(write *wire.LoggedWrite) bool {
	stored := m.findContentResult(write)
	return stored.keepUntilMs != 0 && (write.IsClientRetry || stored.fingerprint > 0)
}

// isAttemptSuperseded reports whether write may repeat one that has committed, and would undo a later change.
func (m *Machine) isAttemptSuperseded(write *wire.LoggedWrite, previous store.HeadSummary) bool {
	if store.IsExpired(previous.ExpiresAtMs, m.next.TimeMs) {
		previous.Version = 0
	}
	return m.mayRepeatCommit(write) && m.findContentResult(write).Version != previous.Version
}

// storeContentResult takes a position that no write of the entry has.
func (m *Machine) storeContentResult(write *wire.LoggedWrite, position int, executed Outcome) {
	if len(write.ContentId) == 0 {
		return
	}
	previous := m.findContentResult(write)
	pendingCount := previous.fingerprint
	switch {
	case executed.Status == wire.WriteStatus_WRITE_STATUS_SUPERSEDED && !write.IsClientRetry:
		// If this was a new call, its outcome is now unknown, and so covers the delayed attempt.
		executed, pendingCount = previous.Outcome, pendingCount-1
	case executed.Status != wire.WriteStatus_WRITE_STATUS_COMMITTED:
		return
	case write.IsClientRetry:
		pendingCount++
	}
	// Of two results with one id, that with the later keepUntilMs counts.
	keepUntilMs := min(previous.keepUntilMs+1, m.next.GetElapsedMs()+contentRetentionMs+maxTieBreakMs)
	m.storeResult(&wire.LoggedWrite{
		Key: write.Key, RequestId: write.ContentId, Fingerprint: pendingCount, RetentionMs: contentRetentionMs, KeepUntilMs: keepUntilMs,
	}, position, executed)
}
