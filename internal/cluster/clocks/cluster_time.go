package clocks

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// timeWindow is how long a sample counts at least. The time of a group that has missed an outage must not replace
	// that of the others.
	timeWindow = 2 * ReportInterval
	// maxTimeSampleDelay bounds how far a sample can lag.
	maxTimeSampleDelay = 2 * time.Second
)

// ClusterTime is a gateway's knowledge of group time: the latest of the recent samples of any group, advanced by the
// monotonic clock. The zero value is ready, and safe for concurrent use.
type ClusterTime struct {
	mutex sync.Mutex
	state atomic.Pointer[clusterTimeState]
}

// timeRange has Unix milliseconds.
type timeRange struct{ nowMs, latestMs int64 }

func (r timeRange) mergeRange(other timeRange) timeRange {
	return timeRange{max(r.nowMs, other.nowMs), max(r.latestMs, other.latestMs)}
}

func (r timeRange) advanceRange(duration time.Duration) timeRange {
	return timeRange{r.nowMs + duration.Milliseconds(), r.latestMs + duration.Milliseconds()}
}

// clusterTimeState is immutable. Both windows have the times at windowStartedAt.
type clusterTimeState struct {
	current, previous           timeRange
	windowStartedAt, lastSentAt time.Time
}

// RecordSample takes the time_ms and uncertain_until_ms in the reply to a request from sentAt.
func (t *ClusterTime) RecordSample(timeMs, latestTimeMs int64, sentAt, now time.Time) {
	if latestTimeMs >= UnboundedTimeMs || now.Sub(sentAt) > maxTimeSampleDelay {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := clusterTimeState{windowStartedAt: now}
	if known := t.state.Load(); known != nil {
		next = *known
	}
	if age := now.Sub(next.windowStartedAt); age > timeWindow {
		next.current, next.previous, next.windowStartedAt = timeRange{}, next.current.advanceRange(age), now
	}
	next.current = next.current.mergeRange(timeRange{timeMs, latestTimeMs}.advanceRange(next.windowStartedAt.Sub(now)))
	if sentAt.After(next.lastSentAt) {
		next.lastSentAt = sentAt
	}
	t.state.Store(&next)
}

// IsSampleDue reports whether no group has been sampled for a ReportInterval.
func (t *ClusterTime) IsSampleDue(now time.Time) bool {
	state := t.state.Load()
	return state == nil || now.Sub(state.lastSentAt) >= ReportInterval
}

// ReadRange returns group time, and the latest time that may be true. The wall clock of now replaces group time if it
// is in that range, or ahead of it by no more than a sample can lag. ReadRange reports false without a sample since the
// last pause of this machine and the last step forward of its wall clock, which may have ended a pause.
func (t *ClusterTime) ReadRange(now time.Time, pauses *PauseDetector) (nowMs, latestMs int64, ok bool) {
	state, wallMs := t.state.Load(), now.UnixMilli()
	if state == nil || pauses.WasDetectedSince(state.lastSentAt) ||
		getStepMs(Local{Now: state.lastSentAt, UnixMs: state.lastSentAt.UnixMilli()}, Local{Now: now, UnixMs: wallMs}) > MaxErrorMs {
		return 0, 0, false
	}
	known := state.current.mergeRange(state.previous).advanceRange(now.Sub(state.windowStartedAt))
	if nowMs = known.nowMs; wallMs <= max(nowMs, known.latestMs)+MaxErrorMs {
		nowMs = max(nowMs, wallMs)
	}
	if known.latestMs <= nowMs+MaxErrorMs {
		return nowMs, nowMs, true
	}
	return nowMs, known.latestMs, true
}
