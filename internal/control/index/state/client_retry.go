package state

import (
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// contentRetentionMs covers two client timeouts of 60 s, and the last attempt.
	contentRetentionMs = 150_000
	// maxTieBreakMs bounds what a flood of equal writes adds to that. Beyond it, a retry may be refused needlessly.
	maxTieBreakMs = 1000
	// maxPendingCount bounds the calls that fail after retries whose first attempts were lost, and not delayed.
	maxPendingCount = 2
	// pendingStatus marks a pendingCountResult, whose Version is the count. Every other result with this status has Version 0.
	pendingStatus = wire.WriteStatus_WRITE_STATUS_SUPERSEDED
)

// mergePendingCount keeps the higher of two counts. Their keepUntilMs does not show which is newer, because a group's
// elapsed time stands still without a leader.
func (r *resultRecord) mergePendingCount(stored storedResult) {
	if r.Status == pendingStatus && stored.Status == pendingStatus && r.Version != stored.Version {
		r.Version, r.keepUntilMs = max(r.Version, stored.Version), max(r.keepUntilMs, stored.keepUntilMs+1)
	}
}

// getPendingCount returns the count of the pendingCountResult. That ends contentRetentionMs after the last retry that raised it.
func (m *Machine) getPendingCount(c *command) uint64 {
	stored, _ := m.findResult(pendingCountResult, c)
	return stored.Version
}

// mayRepeatCommit reports whether another attempt of the client's call may have committed.
func (m *Machine) mayRepeatCommit(c *command) bool {
	return len(c.Identity.ContentId) != 0 && (c.Identity.IsClientRetry || m.getPendingCount(c) > 0)
}

// isAttemptSuperseded reports whether c may repeat a command that has committed, and would undo a later change.
func (m *Machine) isAttemptSuperseded(c *command, liveVersion uint64) bool {
	if !m.mayRepeatCommit(c) {
		return false
	}
	stored, ok := m.findResult(contentResult, c)
	return ok && stored.Version != liveVersion
}

// storeContentResults takes two positions, from position on, that no command of the entry has.
func (m *Machine) storeContentResults(c *command, position int, outcome Outcome) {
	identity := c.Identity
	if len(identity.ContentId) == 0 {
		return
	}
	switch {
	case outcome.Status == wire.WriteStatus_WRITE_STATUS_COMMITTED:
		if c.Mutations[0].GetDelete() != nil {
			outcome.Version = 0
		}
		m.replaceResult(contentResult, c, position, outcome, contentRetentionMs)
		if identity.IsClientRetry && !identity.IsFirstAttemptAnswered {
			m.storePendingCount(c, position+1, min(m.getPendingCount(c)+1, maxPendingCount), contentRetentionMs)
		}
	case outcome.Status == wire.WriteStatus_WRITE_STATUS_SUPERSEDED && !identity.IsClientRetry:
		// This is the delayed first attempt, or a new call. A new call now has an unknown outcome, so the delayed
		// attempt may take effect in its place.
		m.storePendingCount(c, position+1, m.getPendingCount(c)-1, 0)
	}
}

func (m *Machine) storePendingCount(c *command, position int, count uint64, retentionMs uint32) {
	m.replaceResult(pendingCountResult, c, position, Outcome{Status: pendingStatus, Version: count}, retentionMs)
}

// replaceResult keeps outcome for retentionMs, and for at least as long as the result that it replaces.
func (m *Machine) replaceResult(kind resultKind, c *command, position int, outcome Outcome, retentionMs uint32) {
	// Of two results with one id, that with the later keepUntilMs counts.
	replaced, _ := m.findResult(kind, c)
	keepUntilMs := min(replaced.keepUntilMs+1, m.next.GetElapsedMs()+contentRetentionMs+maxTieBreakMs)
	m.storeResult(kind, c, position, storedResult{Outcome: outcome, keepUntilMs: m.getRetentionEnd(keepUntilMs, retentionMs)})
}
