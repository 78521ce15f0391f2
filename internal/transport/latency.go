package transport

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A median has sampleCount samples that are sampleInterval apart, so that one stall does not decide it.
	sampleCount    = 15
	sampleInterval = 50 * time.Millisecond
	// A gateway is slow if its median exceeds slowFactor times the typical one by slowMargin.
	slowFactor = 2
	slowMargin = 5 * time.Millisecond
	// A slow gateway keeps one of probeDivisor requests, which show its recovery.
	probeDivisor = 64
	// A gateway is silent if a read has waited for silenceTime, and no other request was answered meanwhile.
	silenceTime = time.Second
	// A verdict lapses after verdictLifetime, which exceeds the default stall timeout.
	verdictLifetime = 20 * time.Second

	maxSampledBytes = 32 << 10
)

// latency is the recent latency of one gateway's small gets. Its times count from processStart. It is safe for concurrent use.
type latency struct {
	median, measuredAt atomic.Int64
	isSlow             atomic.Bool
	unansweredSince    atomic.Int64 // 0 if no read has started since the last answer
	nextSampleAt       atomic.Int64

	mutex   sync.Mutex
	samples []time.Duration
}

var processStart = time.Now().Add(-verdictLifetime)

// isSampled excludes the requests whose duration depends on what they ask for.
func (r *Request) isSampled() bool {
	return !r.isWrite() && r.Wait == 0 && (strings.HasPrefix(r.Target, "/v1/key?") || strings.HasPrefix(r.Target, "/v1/keys/"))
}

func (l *latency) recordStart(now time.Duration) {
	if now-time.Duration(l.unansweredSince.Load()) >= verdictLifetime {
		l.unansweredSince.Store(int64(now))
	}
}

func (l *latency) recordAnswer() { l.unansweredSince.Store(0) }

// addSample reports whether the sample has completed a new median.
func (l *latency) addSample(sample, now time.Duration) bool {
	next := l.nextSampleAt.Load()
	if int64(now) < next || !l.nextSampleAt.CompareAndSwap(next, int64(now+sampleInterval)) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
	if len(l.samples) < sampleCount {
		return false
	}
	l.median.Store(int64(findLowerMedian(l.samples)))
	l.measuredAt.Store(int64(now))
	l.samples = l.samples[:0]
	return true
}

func findLowerMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}

func (l *latency) isCurrent(now time.Duration) bool {
	return now-time.Duration(l.measuredAt.Load()) < verdictLifetime
}

func (l *latency) isSilent(now time.Duration) bool {
	waitTime := now - time.Duration(l.unansweredSince.Load())
	return waitTime < verdictLifetime && waitTime > silenceTime+slowFactor*time.Duration(l.median.Load())
}

func (l *latency) isLagging(now time.Duration) bool {
	return l.isSlow.Load() && l.isCurrent(now) || l.isSilent(now)
}

// shouldSkip is isLagging, except for a probe.
func (l *latency) shouldSkip(now time.Duration) bool {
	return l.isLagging(now) && (l.isSilent(now) || rand.N(probeDivisor) != 0)
}

// recordLatency compares the gateways with their lower median, so that at least half of them stay in use.
func (t *Transport) recordLatency(gateway *endpoint, sample, now time.Duration) {
	if !gateway.latency.addSample(sample, now) {
		return
	}
	var medians []time.Duration
	for index := range t.endpoints {
		if other := &t.endpoints[index].latency; other.isCurrent(now) {
			medians = append(medians, time.Duration(other.median.Load()))
		}
	}
	limit := slowFactor*findLowerMedian(medians) + slowMargin
	for index := range t.endpoints {
		other := &t.endpoints[index].latency
		other.isSlow.Store(time.Duration(other.median.Load()) > limit)
	}
}
