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

// chooseEndpoint follows the tenant's preference, or else rotates. It skips the gateways that failed recently, and if
// all did, it takes the oldest failure. overloaded, unless nil, has just refused this call, and follows the others that work.
func (t *Transport) chooseEndpoint(overloaded *endpoint) *endpoint {
	now, first := time.Now().UnixNano(), t.nextIndex.Add(1)
	position, hasPreference := t.preference.DrawPosition()
	var oldest *endpoint
	for rank := range len(t.endpoints) {
		candidate := &t.endpoints[(first+uint64(rank))%uint64(len(t.endpoints))]
		if hasPreference {
			candidate = &t.endpoints[position.GetEndpointIndex(rank, len(t.endpoints))]
		}
		if candidate == overloaded {
			continue
		}
		if candidate.tryUse(now) {
			t.nextIndex.Add(uint64(rank))
			return candidate
		}
		if oldest == nil || candidate.avoidedUntil.Load() < oldest.avoidedUntil.Load() {
			oldest = candidate
		}
	}
	return cmp.Or(overloaded, oldest)
}
