package budget

import (
	"sync/atomic"
	"time"
)

const (
	minSampleCount = 8
	// A latency has risen when its mean exceeds riseFactor times the baseline plus an allowance.
	riseFactor = 1.25
	// These are the weights of one update's mean in the baseline.
	idleBaselineWeight     = 0.5
	minShareBaselineWeight = 0.01
)

// latency accumulates the durations of one kind of foreground event.
type latency struct {
	totalNanoseconds atomic.Int64
	sampleCount      atomic.Int64
	baseline         float64 // nanoseconds; guarded by Budget.mutex
}

func (l *latency) addSample(elapsed time.Duration) {
	l.totalNanoseconds.Add(int64(elapsed))
	l.sampleCount.Add(1)
}

// takeSamples reports whether the mean since the last call has risen above the baseline.
func (l *latency) takeSamples(baselineWeight float64, allowance time.Duration) (hasRisen bool) {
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
