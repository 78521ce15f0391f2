package clocks

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxUndetectedPause is the slack that the limits on a request's age and on a revocation's delay leave.
const maxUndetectedPause = time.Second

// Source identifies a remote clock that never runs faster than real time: the uptime of a control process, or the
// elapsed time of a group.
type Source struct{ GroupID, NodeID uint32 }

// PauseDetector finds the times for which this machine's monotonic clock stood still. The boot clock shows a suspension
// at once. The pause of a virtual machine stops that clock too, and shows in the next reply of a Source, which has
// advanced further than the monotonic clock since an earlier request. No wall clock is involved, so no step of one
// looks like a pause. The zero value is ready, and safe for concurrent use.
type PauseDetector struct {
	detectedAt atomic.Pointer[time.Time] // of the last pause
	suspended  atomic.Int64              // the last Local.Suspended that was recorded

	mutex sync.Mutex
	// missed is the sum of the detected pauses.
	missed    time.Duration
	baselines map[Source]baseline
}

// baseline states that a Source showed at most elapsed at the instant sentAt, when missed had been detected.
type baseline struct {
	processID uint64
	elapsed   time.Duration
	sentAt    time.Time
	missed    time.Duration
}

// RecordReply takes the elapsed time in the reply to a request from sentAt. processID is 0 for a group.
// It reports false if the source has no earlier reply to compare it with.
func (d *PauseDetector) RecordReply(source Source, processID uint64, elapsed time.Duration, sentAt time.Time, local Local) (isCompared bool) {
	d.recordSuspension(local)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.baselines == nil {
		d.baselines = map[Source]baseline{}
	}
	previous, ok := d.baselines[source]
	isCompared = ok && previous.processID == processID
	if isCompared {
		age := local.Now.Sub(previous.sentAt) + d.missed - previous.missed
		excess := elapsed - previous.elapsed - age
		if excess > maxUndetectedPause+age/driftPeriodMs {
			d.recordPause(excess, local.Now)
		}
	}
	// A reply that was on its way during a pause would be taken for evidence of another one.
	if !d.WasDetectedSince(sentAt) {
		d.baselines[source] = baseline{processID, elapsed, sentAt, d.missed}
	}
	return isCompared
}

func (d *PauseDetector) recordSuspension(local Local) {
	if local.Suspended-time.Duration(d.suspended.Load()) <= maxUndetectedPause {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if duration := local.Suspended - time.Duration(d.suspended.Load()); duration > maxUndetectedPause {
		d.recordPause(duration, local.Now)
		d.suspended.Store(int64(local.Suspended))
	}
}

func (d *PauseDetector) recordPause(duration time.Duration, now time.Time) {
	d.missed += duration
	if !d.WasDetectedSince(now) {
		d.detectedAt.Store(&now)
	}
}

// WasDetectedSince is HasPausedSince for a caller that has just called that.
func (d *PauseDetector) WasDetectedSince(instant time.Time) bool {
	detectedAt := d.detectedAt.Load()
	return detectedAt != nil && !detectedAt.Before(instant)
}

// HasPausedSince reports that instant may be older than the monotonic clock shows. A caller whose answer depends on
// that asks after the last reply that the answer needs.
func (d *PauseDetector) HasPausedSince(instant time.Time, local Local) bool {
	d.recordSuspension(local)
	return d.WasDetectedSince(instant)
}
