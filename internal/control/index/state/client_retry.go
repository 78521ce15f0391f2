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
	// maxPendingCount bounds the calls that fail after retries whose first attempts were lost, and not delayed.
	maxPendingCount = 2
	// pendingStatus marks the results of getPendingID. Every other result with this status has Version 0.
	pendingStatus = wire.WriteStatus_WRITE_STATUS_SUPERSEDED
)

// getPendingID returns the id of a result whose Version counts the first attempts with the content of write that may
// still arrive. It ends contentRetentionMs after the last retry that raised it.
func getPendingID(write *wire.LoggedWrite) requestID {
	id := requestID(write.ContentId)
	id[0] ^= 1
	return id
}

// mergePendingCount keeps the higher of two counts. Their keepUntilMs does not show which is newer, because a group's
// elapsed time stands still without a leader.
func (r *resultRecord) mergePendingCount(stored storedResult) {
	if r.Status == pendingStatus && stored.Status == pendingStatus && r.Version != stored.Version {
		r.Version, r.keepUntilMs = max(r.Version, stored.Version), max(r.keepUntilMs, stored.keepUntilMs+1)
	}
}

// findUnexpired returns the zero result if there is none.
func (m *Machine) findUnexpired(id requestID) storedResult {
	if stored, ok := m.results.find(id, m.next.GetElapsedMs()); ok {
		return stored
	}
	return storedResult{}
}

// mayRepeatCommit reports whether another attempt of the client's call may have committed.
func (m *Machine) mayRepeatCommit(write *wire.LoggedWrite) bool {
	return len(write.ContentId) != 0 && (write.IsClientRetry || m.findUnexpired(getPendingID(write)).Version > 0)
}

// isAttemptSuperseded reports whether write may repeat one that has committed, and would undo a later change.
func (m *Machine) isAttemptSuperseded(write *wire.LoggedWrite, previous store.HeadSummary) bool {
	if !m.mayRepeatCommit(write) {
		return false
	}
	stored, ok := m.results.find(requestID(write.ContentId), m.next.GetElapsedMs())
	if store.IsExpired(previous.ExpiresAtMs, m.next.TimeMs) {
		previous.Version = 0
	}
	return ok && stored.Version != previous.Version
}

// storeContentResults takes two positions, from position on, that no write of the entry has.
func (m *Machine) storeContentResults(write *wire.LoggedWrite, position int, executed Outcome) {
	if len(write.ContentId) == 0 {
		return
	}
	pendingID := getPendingID(write)
	switch {
	case executed.Status == wire.WriteStatus_WRITE_STATUS_COMMITTED:
		m.replaceResult(write, requestID(write.ContentId), position, executed, contentRetentionMs)
		if write.IsClientRetry && !write.IsFirstAttemptAnswered {
			m.replaceResult(write, pendingID, position+1, Outcome{Status: pendingStatus, Version: min(m.findUnexpired(pendingID).Version+1, maxPendingCount)}, contentRetentionMs)
		}
	case executed.Status == wire.WriteStatus_WRITE_STATUS_SUPERSEDED && !write.IsClientRetry:
		// If this was a new call, its outcome is now unknown, and so covers the delayed attempt.
		m.replaceResult(write, pendingID, position+1, Outcome{Status: pendingStatus, Version: m.findUnexpired(pendingID).Version - 1}, 0)
	}
}

// replaceResult keeps outcome for retentionMs, and for at least as long as the previous result with id.
func (m *Machine) replaceResult(write *wire.LoggedWrite, id requestID, position int, outcome Outcome, retentionMs uint32) {
	// Of two results with one id, that with the later keepUntilMs counts.
	keepUntilMs := min(m.findUnexpired(id).keepUntilMs+1, m.next.GetElapsedMs()+contentRetentionMs+maxTieBreakMs)
	m.storeResult(&wire.LoggedWrite{Key: write.Key, RequestId: id[:], RetentionMs: retentionMs, KeepUntilMs: keepUntilMs}, position, outcome)
}
