// Package throttle limits a storage node's background work, and reduces it when requests slow down.
package throttle

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MinShare is the fraction of its configured rate that background work keeps under any load.
	MinShare = 0.125

	updateInterval = 250 * time.Millisecond
	minSampleCount = 8
	shareIncrease  = 0.125
	// Latency has risen when its mean exceeds riseFactor times the baseline plus an allowance.
	riseFactor    = 1.25
	readAllowance = 500 * time.Microsecond
	// Any additional writer can make the store space its group commits by this much.
	writeAllowance = 2 * time.Millisecond
	// The baseline follows slowly during background work, so that it accepts a lasting change of
	// load but not the delay that the work itself causes.
	idleBaselineWeight = 0.25
	busyBaselineWeight = 0.01
)

// Latency accumulates the service times of one kind of foreground request.
type Latency struct {
	totalNanoseconds atomic.Int64
	sampleCount      atomic.Int64
	baseline         float64 // nanoseconds; guarded by Governor.mutex
}

// Record adds one request.
func (l *Latency) Record(elapsed time.Duration) {
	l.totalNanoseconds.Add(int64(elapsed))
	l.sampleCount.Add(1)
}

// consumeSamples reports whether the mean since the last call has risen above the baseline.
func (l *Latency) consumeSamples(baselineWeight float64, allowance time.Duration) (hasRisen bool) {
	if l.sampleCount.Load() < minSampleCount {
		return false
	}
	mean := float64(l.totalNanoseconds.Swap(0)) / float64(l.sampleCount.Swap(0))
	if l.baseline == 0 {
		l.baseline = mean
	}
	hasRisen = mean > riseFactor*l.baseline+float64(allowance)
	l.baseline += baselineWeight * (mean - l.baseline)
	return hasRisen
}

// Governor derives the share of background work from foreground latency: it halves the share when
// latency has risen, and otherwise increases it linearly. It has no timer. The zero Governor has share 1.
type Governor struct {
	Reads, Writes Latency

	mutex      sync.Mutex
	reduction  float64 // 1 minus the share
	wasBusy    bool    // background work ran since lastUpdate
	lastUpdate time.Time
}

// UpdateShare returns the current share, from MinShare to 1. isBusy states that the caller does background work.
func (g *Governor) UpdateShare(now time.Time, isBusy bool) float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.wasBusy = g.wasBusy || isBusy
	share := 1 - g.reduction
	if now.Sub(g.lastUpdate) < updateInterval {
		return share
	}
	weight := idleBaselineWeight
	if g.wasBusy {
		weight = busyBaselineWeight
	}
	haveReadsRisen, haveWritesRisen := g.Reads.consumeSamples(weight, readAllowance), g.Writes.consumeSamples(weight, writeAllowance)
	if g.wasBusy && (haveReadsRisen || haveWritesRisen) {
		share = max(share/2, MinShare)
	} else {
		share = min(share+shareIncrease, 1)
	}
	g.reduction, g.wasBusy, g.lastUpdate = 1-share, false, now
	return share
}
