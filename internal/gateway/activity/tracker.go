// Package activity finds a gateway's most requested keys and most refused tenants of the last minute, in memory that
// does not grow with the tenants or the requests.
package activity

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	intervalLength = 5 * time.Second
	windowLength   = time.Minute
	// maxRefusalEntryCount bounds an interval's pairs of tenant and status. A frequent pair is among the first.
	maxRefusalEntryCount = 2048
	// minSampleCount excludes the keys that are in the sample by chance.
	minSampleCount = 5
	// reportedCount bounds the keys, and the tenants, in a heartbeat.
	reportedCount = 20
)

type tenantKey struct {
	tenantID uint64
	key      string
}

type estimate struct{ sampleCount, requestCount uint64 }

func (e estimate) add(other estimate) estimate {
	return estimate{e.sampleCount + other.sampleCount, e.requestCount + other.requestCount}
}

type tenantStatus struct {
	tenantID uint64
	status   uint32
}

type interval struct {
	startedAt time.Time
	keys      map[tenantKey]estimate
	refusals  map[tenantStatus]uint64
}

// Tracker is safe for concurrent use, except that only one goroutine may call Summarize.
type Tracker struct {
	sampler sampler

	refusalMutex sync.Mutex
	refusals     map[tenantStatus]uint64

	startedAt       time.Time  // of the current interval
	intervals       []interval // the complete ones, the oldest first
	summaryRefusals []*wire.TenantRefusals
	summaryKeys     []*wire.HotKey
}

// NewTracker returns a tracker whose first interval starts at now.
func NewTracker(now time.Time) *Tracker {
	t := &Tracker{refusals: map[tenantStatus]uint64{}, startedAt: now}
	t.sampler.allocateKeys()
	return t
}

// RecordKey counts a request for key. It does not allocate.
func (t *Tracker) RecordKey(tenantID uint64, key []byte) { t.sampler.offerKey(tenantID, key) }

// RecordRefusal counts a request that failed with an HTTP status.
func (t *Tracker) RecordRefusal(tenantID uint64, status int) {
	t.refusalMutex.Lock()
	defer t.refusalMutex.Unlock()
	if id := (tenantStatus{tenantID, uint32(status)}); len(t.refusals) < maxRefusalEntryCount || t.refusals[id] > 0 {
		t.refusals[id]++
	}
}

// Summarize returns the figures of the complete intervals of the last minute. The caller must not change them.
func (t *Tracker) Summarize(now time.Time) ([]*wire.TenantRefusals, []*wire.HotKey) {
	if now.Sub(t.startedAt) >= intervalLength {
		t.completeInterval(now)
		t.summaryRefusals, t.summaryKeys = t.sumRefusals(), t.sumKeys()
	}
	return t.summaryRefusals, t.summaryKeys
}

func (t *Tracker) completeInterval(now time.Time) {
	completed := interval{startedAt: t.startedAt, keys: t.sampler.takeEstimates()}
	t.refusalMutex.Lock()
	completed.refusals, t.refusals = t.refusals, map[tenantStatus]uint64{}
	t.refusalMutex.Unlock()
	t.startedAt = now
	t.intervals = slices.DeleteFunc(append(t.intervals, completed), func(past interval) bool { return now.Sub(past.startedAt) > windowLength })
}

func (t *Tracker) sumRefusals() []*wire.TenantRefusals {
	sums := wire.RefusalSums{}
	for _, past := range t.intervals {
		for id, count := range past.refusals {
			sums.AddCount(id.tenantID, id.status, count)
		}
	}
	return sums.SelectLargest(reportedCount)
}

func (t *Tracker) sumKeys() []*wire.HotKey {
	sums := make(map[tenantKey]estimate, len(t.intervals)*maxSampleCount)
	for _, past := range t.intervals {
		for id, sampled := range past.keys {
			sums[id] = sums[id].add(sampled)
		}
	}
	var keys []*wire.HotKey
	for id, sum := range sums {
		if sum.sampleCount >= minSampleCount {
			keys = append(keys, &wire.HotKey{TenantId: id.tenantID, Key: []byte(id.key), RequestCount: sum.requestCount})
		}
	}
	return wire.SelectHottestKeys(keys, reportedCount)
}
