package gateway

import (
	"sync"
	"time"
)

const (
	// On a faster network the pacing of the lookups' callers suffices.
	minPacedRoundTrip = time.Millisecond
	maxRoundInterval  = 5 * time.Millisecond
	// With fewer lookups per interval, waiting would save too few messages.
	minLookupsPerInterval = 4
	lookupRateWindow      = 100 * time.Millisecond
)

// roundPacer starts read rounds one round trip apart. A round of one lookup takes three messages, and a
// large round at most one per group and node, so a congested network or control node gets fewer messages.
// A lookup waits for half a round trip on average. See journal/scale.md.
type roundPacer struct {
	startRound func([]*lookup)
	roundTrip  latencyAverage

	mutex       sync.Mutex
	pending     []*lookup // admission control bounds it
	lastStart   time.Time
	windowStart time.Time
	windowCount int
	lookupRate  float64 // per second, in the last window
}

// add does not keep the slice.
func (p *roundPacer) add(lookups []*lookup) {
	interval := min(p.roundTrip.get(), maxRoundInterval)
	if interval < minPacedRoundTrip || !p.deferLookups(lookups, interval, time.Now()) {
		p.startRound(lookups)
	}
}

// deferLookups reports false if the caller must start the round itself.
func (p *roundPacer) deferLookups(lookups []*lookup, interval time.Duration, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.windowCount += len(lookups)
	if elapsed := now.Sub(p.windowStart); elapsed >= lookupRateWindow {
		p.lookupRate, p.windowStart, p.windowCount = float64(p.windowCount)/elapsed.Seconds(), now, 0
	}
	if len(p.pending) == 0 {
		delay := interval - now.Sub(p.lastStart)
		if delay <= 0 || p.lookupRate*interval.Seconds() < minLookupsPerInterval {
			p.lastStart = now
			return false
		}
		time.AfterFunc(delay, p.startPending)
	}
	p.pending = append(p.pending, lookups...)
	return true
}

func (p *roundPacer) startPending() {
	p.mutex.Lock()
	lookups := p.pending
	p.pending, p.lastStart = nil, time.Now()
	p.mutex.Unlock()
	p.startRound(lookups)
}
