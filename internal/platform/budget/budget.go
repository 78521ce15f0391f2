// Package budget divides a node's capacity between its requests and its background work: repair, scans, snapshots, scrubs,
// compaction of bodies, expiry, purges and moves. Raft and requests never wait for it.
package budget

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

// Priority orders background work.
type Priority int

// The priorities, from the lowest.
const (
	Normal Priority = iota
	// Urgent is for bodies with one copy, and for work whose caller waits with a timeout.
	Urgent
)

// The fractions of its full rate that work keeps, so it always finishes. A saturation defers normal work and scans for a bounded time.
const (
	MinShare       = 1.0 / 32
	MinUrgentShare = 1.0 / 8
)

const (
	// Work on a thread of low priority delays requests half as much, so it keeps twice as much.
	minYieldingShare = 2 * MinShare
	// While a quarter of the cores is idle, the minimum share of scans and comparisons rises to this. Their slices are too short to
	// delay a request that finds a free core, and on a noisy host a latency rises above its baseline in every few updates.
	maxScanFloor = 1.0 / 2
	// Beside urgent work, normal work gets this fraction of the share, but at least MinShare.
	displacedFraction = 1.0 / 4

	updateInterval = 250 * time.Millisecond
	// Without background work, an update only learns the baselines.
	idleUpdateInterval = 4 * time.Second
	// All nodes of a machine raise their shares together, so the steps are small while the share is.
	increaseFactor = 1.25

	// Fewer requests are those of the cluster itself.
	minRequestsPerSecond = 20

	readAllowance = 500 * time.Microsecond
	// Any additional writer can make a store space its commits by this much.
	writeAllowance = 2 * time.Millisecond
	// With fewer idle cores, requests queue, possibly in a process whose latency this one cannot see.
	minIdleFraction = 0.25
)

// Budget derives one share of their full rates for all kinds of background work. On a node with requests, it halves the share
// when a latency has risen above its baseline or the cores are nearly busy, and otherwise increases it. Work begins there at
// MinShare, because even a short burst leaves a backlog. A node without requests has share 1.
//
// It has no timer, and is safe for concurrent use. A nil Budget has share 1.
type Budget struct {
	// ReadCoreTimes is optional.
	ReadCoreTimes func() CoreTimes

	reads, writes latency
	requestCount  atomic.Int64 // since the last update

	mutex                sync.Mutex
	coreTimes            CoreTimes // at the last update, or zero
	reduction            float64   // 1 minus the share
	updatedAt            time.Time
	usedAt, urgentUsedAt time.Time
	hasRequests          bool // at the last update
	saturation           saturation
	scanFloor            float64
	recovery, repair     recoveryFloor
}

// RecordRequests counts foreground work whose latency the node does not measure.
func (b *Budget) RecordRequests(count int) {
	if b != nil {
		b.requestCount.Add(int64(count))
	}
}

// RecordRead adds the service time of a small read.
func (b *Budget) RecordRead(elapsed time.Duration) {
	if b != nil {
		b.requestCount.Add(1)
		b.reads.addSample(elapsed)
	}
}

// RecordWrite adds the service time of a small write.
func (b *Budget) RecordWrite(elapsed time.Duration) {
	if b != nil {
		b.requestCount.Add(1)
		b.writes.addSample(elapsed)
	}
}

// UseShare returns the share for work of priority, which the caller is about to do.
func (b *Budget) UseShare(priority Priority, now time.Time) float64 {
	return b.useShare(priority, MinShare, priority == Normal, now)
}

// useShare is UseShare for work that keeps minShare, unless it isDeferrable and the cores are saturated.
func (b *Budget) useShare(priority Priority, minShare float64, isDeferrable bool, now time.Time) float64 {
	if b == nil {
		return 1
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.updateShare(now)
	b.usedAt = now
	switch {
	case priority == Urgent:
		b.urgentUsedAt, share = now, max(share, MinUrgentShare)
	case share < 1 && now.Sub(b.urgentUsedAt) < updateInterval:
		share *= displacedFraction
	}
	if isDeferrable {
		return max(share, minShare) * b.updateSaturationFactor(now)
	}
	return max(share, minShare)
}

// ObserveSaturationFactor returns the fraction of its rate for work that has no share, because it must keep up with the writes.
func (b *Budget) ObserveSaturationFactor(now time.Time) float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.updateSaturationFactor(now)
}

func (b *Budget) updateSaturationFactor(now time.Time) float64 {
	if !b.hasRequests || b.ReadCoreTimes == nil {
		return 1
	}
	return b.saturation.updateFactor(now, b.ReadCoreTimes)
}

// ObserveShare returns the current share. The node calls it every second or so, to learn the latencies without background work.
func (b *Budget) ObserveShare(now time.Time) float64 {
	if b == nil {
		return 1
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.updateShare(now)
}

// GetMaxSlowdown returns how many times as long as this node another may take for the same work.
func (b *Budget) GetMaxSlowdown() float64 {
	if b == nil {
		return 1
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return (1 - b.reduction) / (MinShare * minSaturationFactor)
}

// ComputePause returns the additional pause after work that takes duration at its full rate.
func (b *Budget) ComputePause(priority Priority, duration time.Duration, now time.Time) time.Duration {
	return time.Duration(float64(duration)/b.UseShare(priority, now)) - duration
}

// NewThrottle returns a throttle whose full rate is a quarter of coreCount cores. A node has one for each priority.
func (b *Budget) NewThrottle(priority Priority, coreCount int) *pace.Throttle {
	var throttle *pace.Throttle
	if priority == Urgent {
		throttle = pace.NewScaledThrottle(coreCount, b.useScanShare)
	} else {
		getShare := func(now time.Time) float64 { return b.useShare(Normal, minYieldingShare, true, now) }
		throttle = pace.NewYieldingThrottle(coreCount, getShare, NewLowPriorityThreads().RunJob)
	}
	throttle.ReadThreadTime = readThreadTime
	return throttle
}

func (b *Budget) useScanShare(now time.Time) float64 {
	if b == nil {
		return 1
	}
	b.mutex.Lock()
	minShare := max(b.scanFloor, b.repair.getShare(now, repairDoublingInterval))
	b.mutex.Unlock()
	return b.useShare(Urgent, minShare, true, now)
}

func (b *Budget) updateShare(now time.Time) float64 {
	share, wasUsed := 1-b.reduction, !b.usedAt.IsZero() && !b.usedAt.Before(b.updatedAt)
	elapsed := now.Sub(b.updatedAt)
	if elapsed < updateInterval || !wasUsed && elapsed < idleUpdateInterval {
		return share
	}
	// Background work cannot be the cause of a latency while it is absent, and hardly while it is at its minimum.
	weight := 0.0
	if !wasUsed {
		weight = idleBaselineWeight
	} else if share <= MinShare {
		weight = minShareBaselineWeight
	}
	haveReadsRisen, haveWritesRisen := b.reads.takeSamples(weight, readAllowance), b.writes.takeSamples(weight, writeAllowance)
	hasRequests := float64(b.requestCount.Swap(0)) >= minRequestsPerSecond*min(elapsed, idleUpdateInterval).Seconds()
	areCoresBusy := b.sampleCores(hasRequests)
	switch {
	case !wasUsed && hasRequests:
		share = MinShare
	case !wasUsed:
		share = 1
	case haveReadsRisen || haveWritesRisen || areCoresBusy:
		share = max(share/2, MinShare)
	case hasRequests:
		share = min(share*increaseFactor, 1)
	default:
		share = min(2*share, 1)
	}
	switch {
	case !wasUsed:
		b.scanFloor = MinShare
	case areCoresBusy:
		b.scanFloor = max(b.scanFloor/2, MinShare)
	default:
		b.scanFloor = min(max(b.scanFloor, MinShare)*increaseFactor, maxScanFloor)
	}
	b.reduction, b.updatedAt, b.hasRequests = 1-share, now, hasRequests
	return share
}

// sampleCores reports whether the cores were nearly busy since its last call. Without requests, background work may use them all.
func (b *Budget) sampleCores(hasRequests bool) (areBusy bool) {
	previous := b.coreTimes
	b.coreTimes = CoreTimes{}
	if hasRequests && b.ReadCoreTimes != nil {
		b.coreTimes = b.ReadCoreTimes()
	}
	return b.coreTimes.hasLessIdleSince(previous, minIdleFraction)
}
