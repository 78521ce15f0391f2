package index

import (
	"sync"
	"time"
)

const (
	// A request for lookups costs its leader about 60 µs whatever its size, so this many take a third of a core.
	maxRoundsPerCoreSecond = 5000
	// The interval is halved only if the rate would then stay below this share of the limit.
	maxRelaxedShare    = 0.8
	maxRoundIntervalMs = 16
	grantWindow        = 100 * time.Millisecond
)

// roundGrant selects the interval at which each gateway may send lookups to this node. All get the same one, so the node
// keeps no state per gateway, and their rounds coincide.
type roundGrant struct {
	maxRate float64 // of all gateways together, per second

	mutex       sync.Mutex
	windowStart time.Time
	roundCount  int
	intervalMs  uint32
}

// countRound returns wire.LookupResponse.RoundIntervalMs.
func (g *roundGrant) countRound(now time.Time) (intervalMs uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.roundCount++
	if elapsed := now.Sub(g.windowStart); elapsed >= grantWindow {
		g.adjustInterval(float64(g.roundCount) / elapsed.Seconds())
		g.windowStart, g.roundCount = now, 0
	}
	return g.intervalMs
}

func (g *roundGrant) adjustInterval(rate float64) {
	if rate > g.maxRate {
		g.intervalMs = min(max(2*g.intervalMs, 1), maxRoundIntervalMs)
	}
	for ; g.intervalMs > 0 && 2*rate < maxRelaxedShare*g.maxRate; rate *= 2 {
		g.intervalMs /= 2
	}
}
