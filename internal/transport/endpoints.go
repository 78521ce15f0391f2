package transport

import (
	"cmp"
	"sync/atomic"
	"time"
)

const avoidanceDuration = 10 * time.Second

type endpoint struct {
	baseURL      string
	avoidedUntil atomic.Int64 // Unix nanoseconds; 0 unless the last attempt failed
	latency      latency
	// hostRank is the gateway's position in a random order, which decides the ones that a host keeps to.
	hostRank int
}

func (e *endpoint) recordAttempt(isGatewayFault bool) {
	if isGatewayFault {
		e.avoidedUntil.Store(time.Now().Add(avoidanceDuration).UnixNano())
	} else if e.avoidedUntil.Load() != 0 {
		e.avoidedUntil.Store(0)
	}
}

// tryUse lets only one request probe a gateway after its avoidance, since it may still be silent.
func (e *endpoint) tryUse(now int64) bool {
	avoidedUntil := e.avoidedUntil.Load()
	return avoidedUntil == 0 || avoidedUntil <= now && e.avoidedUntil.CompareAndSwap(avoidedUntil, now+int64(avoidanceDuration))
}

// findMaxHostRank returns the rank up to which maxGatewayCount gateways work.
func (t *Transport) findMaxHostRank(uptime time.Duration) int {
	workingCount := 0
	for rank, candidate := range t.byHostRank {
		if candidate.avoidedUntil.Load() == 0 && !candidate.latency.isLagging(uptime) {
			workingCount++
		}
		if workingCount == t.maxGatewayCount {
			return rank
		}
	}
	return len(t.endpoints)
}

// chooseEndpoint follows the tenant's preference, or else rotates. It skips the gateways that failed recently or lag
// behind the others. If none is left, it takes one that lags, or the oldest failure. overloaded, unless nil, has just
// refused this call, and follows the others that work.
func (t *Transport) chooseEndpoint(overloaded *endpoint, startedAt time.Time) *endpoint {
	now, uptime, first := startedAt.UnixNano(), startedAt.Sub(processStart), t.nextIndex.Add(1)
	position, hasPreference := t.preference.DrawPosition()
	maxHostRank := t.findMaxHostRank(uptime)
	var lagging, oldest *endpoint
	for rank := range len(t.endpoints) {
		candidate := &t.endpoints[(first+uint64(rank))%uint64(len(t.endpoints))]
		if hasPreference {
			candidate = &t.endpoints[position.GetEndpointIndex(rank, len(t.endpoints))]
		}
		switch {
		case candidate == overloaded || candidate.hostRank > maxHostRank:
		case candidate.avoidedUntil.Load() == 0 && candidate.latency.shouldSkip(uptime):
			lagging = cmp.Or(lagging, candidate)
		case candidate.tryUse(now):
			t.nextIndex.Add(uint64(rank))
			return candidate
		case oldest == nil || candidate.avoidedUntil.Load() < oldest.avoidedUntil.Load():
			oldest = candidate
		}
	}
	return cmp.Or(overloaded, lagging, oldest)
}
