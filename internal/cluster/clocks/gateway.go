package clocks

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// ReportInterval separates a gateway's regular exchanges of samples with the control nodes.
	ReportInterval = 5 * time.Second
	// Elapsed time stands still without a leader, so an extrapolation may be ahead by the sample's whole age.
	maxGroupSampleAge = 2 * ReportInterval
)

// Reporter decides when a gateway sends its wall clock to the control nodes. Only StartReport is not safe for concurrent use.
type Reporter struct {
	last        atomic.Pointer[report]
	isRequested atomic.Bool
}

type report struct {
	Local
	steadySinceUnixMs int64
}

// ExtrapolateReport returns the last report, advanced to now by the monotonic clock, so that no step can be in it.
// It returns nil before the first report.
func (r *Reporter) ExtrapolateReport(nodeID uint32, now time.Time) *wire.GatewayClock {
	last := r.last.Load()
	if last == nil {
		return nil
	}
	return &wire.GatewayClock{NodeId: nodeID, UnixMs: last.UnixMs + now.Sub(last.Now).Milliseconds(), SteadySinceUnixMs: last.steadySinceUnixMs}
}

// RequestReport makes the next StartReport send a sample, for which a leader may be waiting.
func (r *Reporter) RequestReport() { r.isRequested.Store(true) }

// StartReport reports whether a sample is due, and returns what the clock showed after its last step.
func (r *Reporter) StartReport(local Local) (steadySinceUnixMs int64, isDue bool) {
	isRequested, last, next := r.isRequested.Swap(false), r.last.Load(), &report{local, local.UnixMs}
	if last != nil && isWithin(getStepMs(last.Local, local), minLocalStepMs) {
		if !isRequested && local.Now.Sub(last.Now) < ReportInterval {
			return last.steadySinceUnixMs, false
		}
		next.steadySinceUnixMs = last.steadySinceUnixMs
	}
	r.last.Store(next)
	return next.steadySinceUnixMs, true
}

// GroupTimes has each group's elapsed time, as last reported to a gateway. It is safe for concurrent use.
type GroupTimes struct {
	mutex   sync.Mutex
	byGroup map[uint32]groupSample
}

type groupSample struct {
	elapsedMs  int64
	receivedAt time.Time
}

// RecordSample replaces the group's sample if that is older than minAge.
func (t *GroupTimes) RecordSample(groupID uint32, elapsedMs int64, now time.Time, minAge time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byGroup == nil {
		t.byGroup = map[uint32]groupSample{}
	}
	if now.Sub(t.byGroup[groupID].receivedAt) >= minAge {
		t.byGroup[groupID] = groupSample{elapsedMs, now}
	}
}

func (t *GroupTimes) getSample(groupID uint32) groupSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byGroup[groupID]
}

// IsSampleDue reports whether the group's sample should be replaced now, so that no write has to wait for that.
func (t *GroupTimes) IsSampleDue(groupID uint32, now time.Time) bool {
	return now.Sub(t.getSample(groupID).receivedAt) >= ReportInterval
}

// ConvertTime returns instant as the group's elapsed time. It reports false without a recent sample. After a pause of
// the machine the result is early, so a write with it as its deadline is refused.
func (t *GroupTimes) ConvertTime(groupID uint32, instant, now time.Time) (elapsedMs int64, ok bool) {
	sample := t.getSample(groupID)
	return sample.elapsedMs + instant.Sub(sample.receivedAt).Milliseconds(), now.Sub(sample.receivedAt) <= maxGroupSampleAge
}
