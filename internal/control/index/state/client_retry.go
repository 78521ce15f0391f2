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

// isRetrySuperseded reports whether write may repeat one that has committed, and would undo a later change.
func (m *Machine) isRetrySuperseded(write *wire.LoggedWrite, previous store.HeadSummary) bool {
	if !write.IsClientRetry || len(write.ContentId) == 0 {
		return false
	}
	stored, ok := m.results.find(requestID(write.ContentId), m.next.GetElapsedMs())
	if store.IsExpired(previous.ExpiresAtMs, m.next.TimeMs) {
		previous.Version = 0
	}
	return ok && stored.Version != previous.Version
}

// storeContentResult takes a position that no write of the entry has.
func (m *Machine) storeContentResult(write *wire.LoggedWrite, position int, executed Outcome) {
	if len(write.ContentId) == 0 || executed.Status != wire.WriteStatus_WRITE_STATUS_COMMITTED {
		return
	}
	// Of two results with one id, that with the later keepUntilMs counts.
	previous, _ := m.results.find(requestID(write.ContentId), m.next.GetElapsedMs())
	keepUntilMs := min(previous.keepUntilMs+1, m.next.GetElapsedMs()+contentRetentionMs+maxTieBreakMs)
	m.storeResult(&wire.LoggedWrite{Key: write.Key, RequestId: write.ContentId, RetentionMs: contentRetentionMs, KeepUntilMs: keepUntilMs}, position, executed)
}
