package clocks

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxUndetectedPause is the slack that the limits on a request's age and on a revocation's delay leave.
const maxUndetectedPause = time.Second

// Source identifies a remote clock that never runs faster than real time: the uptime of a process, or the
// elapsed time of a group.
type Source struct{ GroupID, NodeID uint32 }

// PauseDetector finds the times for which this machine's monotonic clock stood still. The boot clock shows a suspension
// at once. The pause of a virtual machine stops that clock too, and shows in the next reply of a Source, which has
// advanced further than the monotonic clock since an earlier request. A wall clock can only exclude a pause, so no step of
// one looks like a pause. The zero value is ready, and safe for concurrent use.
type PauseDetector struct {
	detectedAt  atomic.Pointer[time.Time] // of the last pause
	newSourceAt atomic.Pointer[time.Time] // when the last reply arrived that had no baseline
	suspended   atomic.Int64              // the last Local.Suspended that was recorded

	mutex sync.Mutex
	// missed is the sum of the detected pauses.
	missed    time.Duration
	baselines map[Source]baseline
	// firstReplyAt is when the first baseline of any source arrived.
	firstReplyAt time.Time
}

// sourceTime is the content of a reply. A group has only elapsed, and a process of release 33871786 has no unixMs.
type sourceTime struct {
	processID uint64
	elapsed   time.Duration
	unixMs    int64
}

// baseline states that a Source showed sourceTime between sentAt and receivedAt, when missed had been detected.
type baseline struct {
	sourceTime
	sentAt, receivedAt time.Time
	missed             time.Duration
	// The replies of this Source have been compared from coveredSince to sentAt.
	coveredSince time.Time
	// gapEndedAt is coveredSince if an earlier reply could not be compared with its successor, and otherwise zero.
	gapEndedAt time.Time
}

// RecordGroupTime takes the elapsed time of a group, in the reply to a request from sentAt.
func (d *PauseDetector) RecordGroupTime(groupID uint32, elapsed time.Duration, sentAt time.Time, local Local) {
	d.recordTime(Source{GroupID: groupID}, sourceTime{elapsed: elapsed}, sentAt, local)
}

// RecordUptime takes the reply of a node to a request from sentAt.
func (d *PauseDetector) RecordUptime(nodeID uint32, reply *wire.ProcessTime, sentAt time.Time, local Local) {
	uptime := time.Duration(reply.GetUptimeMs()) * time.Millisecond
	d.recordTime(Source{NodeID: nodeID}, sourceTime{reply.GetProcessId(), uptime, reply.GetUnixMs()}, sentAt, local)
}

func (d *PauseDetector) recordTime(source Source, reply sourceTime, sentAt time.Time, local Local) {
	d.recordSuspension(local)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.baselines == nil {
		d.baselines, d.firstReplyAt = map[Source]baseline{}, local.Now
	}
	previous, ok := d.baselines[source]
	missed := d.missed - previous.missed
	minAge, maxAge := sentAt.Sub(previous.receivedAt)+missed, local.Now.Sub(previous.sentAt)+missed
	tolerance := maxUndetectedPause + maxAge/driftPeriodMs
	wallAdvanceMs := reply.unixMs - previous.unixMs
	switch {
	case ok && previous.processID == reply.processID:
		if excess := reply.elapsed - previous.elapsed - maxAge; excess > tolerance {
			d.recordPause(excess, local.Now)
		}
	case previous.unixMs != 0 && wallAdvanceMs >= (minAge-tolerance).Milliseconds() && wallAdvanceMs <= (maxAge+tolerance).Milliseconds():
		// The node has restarted, and its wall clock has advanced like the local monotonic clock.
	default:
		if previous = (baseline{coveredSince: local.Now}); ok {
			previous.gapEndedAt = local.Now
		}
		advanceTime(&d.newSourceAt, local.Now)
	}
	// A reply that was on its way during a pause would be taken for evidence of another one.
	if !d.WasDetectedSince(sentAt) && !sentAt.Before(previous.sentAt) {
		d.baselines[source] = baseline{reply, sentAt, local.Now, d.missed, previous.coveredSince, previous.gapEndedAt}
	}
}

// IsConclusiveSince reports whether the replies so far would have shown a pause after instant. The first reply of a
// source shows none, so a source that is known since before instant must have answered a request that followed it.
// Nothing can show a pause before the first reply of all.
func (d *PauseDetector) IsConclusiveSince(instant time.Time) bool {
	newSourceAt := d.newSourceAt.Load()
	if newSourceAt == nil || !newSourceAt.After(instant) {
		return true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, known := range d.baselines {
		if !known.coveredSince.After(instant) && !known.sentAt.Before(*newSourceAt) {
			return true
		}
	}
	return instant.Before(d.firstReplyAt)
}

// GetCoveredSince returns the instant since which the uptimes of two of the nodes that have just replied, or of the only
// one, have had no gap. One of them may have been paused with this machine, so it takes two to exclude a pause.
func (d *PauseDetector) GetCoveredSince(replies []*wire.VoterTime) time.Time {
	if len(replies) == 0 {
		return time.Time{}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	gapEnds := make([]time.Time, len(replies))
	for index, reply := range replies {
		gapEnds[index] = d.baselines[Source{NodeID: reply.NodeId}].gapEndedAt
	}
	slices.SortFunc(gapEnds, time.Time.Compare)
	return gapEnds[min(1, len(gapEnds)-1)]
}

// ConvertDeadline returns the deadline of a request from arrivedAt in the uptime of each node with a recent sample. After a
// pause that is not yet detected, the results are early. An uptime with a gap since arrivedAt gets a deadline that has passed.
func (d *PauseDetector) ConvertDeadline(nodeIDs []uint32, arrivedAt, deadline, now time.Time) (deadlines []*wire.VoterTime) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, nodeID := range nodeIDs {
		known, ok := d.baselines[Source{NodeID: nodeID}]
		if !ok || now.Sub(known.receivedAt) > GatewaySampleLifetime {
			continue
		}
		converted := &wire.ProcessTime{}
		if !arrivedAt.Before(known.gapEndedAt) {
			converted.ProcessId, converted.UptimeMs = known.processID, (known.elapsed + deadline.Sub(known.receivedAt)).Milliseconds()
		}
		deadlines = append(deadlines, &wire.VoterTime{NodeId: nodeID, Time: converted})
	}
	return deadlines
}

// advanceTime requires the mutex.
func advanceTime(latest *atomic.Pointer[time.Time], instant time.Time) {
	if previous := latest.Load(); previous == nil || previous.Before(instant) {
		latest.Store(&instant)
	}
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
	advanceTime(&d.detectedAt, now)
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
