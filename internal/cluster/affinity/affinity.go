// Package affinity is a client's side of gateway affinity: a gateway names the part of the client's sorted endpoint
// list that a tenant should prefer. No answer depends on it.
package affinity

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// RequestHeader asks for ResponseHeader.
	RequestHeader = "X-Renew-Affinity"
	// ResponseHeader has a Range.
	ResponseHeader = "X-Affinity"
	// PositionCount is the number of positions into which an endpoint list of any length is divided.
	PositionCount = 1 << 16

	renewalAge = 10 * time.Second
)

// Range is Width positions from Start.
type Range struct{ Start, Width uint32 }

// AllGateways is the range of a tenant without a preference.
var AllGateways = Range{Width: PositionCount}

func (r Range) String() string { return fmt.Sprintf("%d/%d", r.Start, r.Width) }

// ParseRange is the inverse of String.
func ParseRange(text string) (parsed Range, ok bool) {
	startText, widthText, _ := strings.Cut(text, "/")
	start, startErr := strconv.ParseUint(startText, 10, 32)
	width, widthErr := strconv.ParseUint(widthText, 10, 32)
	return Range{uint32(start), uint32(width)}, startErr == nil && widthErr == nil && width > 0 && start+width <= PositionCount
}

// Position is a point in a Range.
type Position uint32

// GetEndpointIndex returns the choice of the given rank, from 0 to endpointCount-1. The ranks above 0 differ between the
// positions of one endpoint, so that the tenants of a failed gateway spread over all others.
func (p Position) GetEndpointIndex(rank, endpointCount int) int {
	preferred := int(p) * endpointCount / PositionCount
	if rank == 0 {
		return preferred
	}
	return (preferred + 1 + (int(p)+rank-1)%(endpointCount-1)) % endpointCount
}

// Preference holds one tenant's latest range. It is safe for concurrent use, and its zero value has none.
type Preference struct {
	latest atomic.Pointer[receivedRange]
}

type receivedRange struct {
	Range
	receivedAt time.Time
}

// NeedsRenewal reports whether a request should have RequestHeader. An old range stays in use until the answer.
func (p *Preference) NeedsRenewal() bool {
	latest := p.latest.Load()
	return latest == nil || time.Since(latest.receivedAt) >= renewalAge
}

// RecordHeader ignores an empty or malformed ResponseHeader.
func (p *Preference) RecordHeader(text string) {
	if text == "" {
		return
	}
	if parsed, ok := ParseRange(text); ok {
		p.RecordRange(parsed)
	}
}

// RecordRange replaces the range until the next renewal.
func (p *Preference) RecordRange(preferred Range) {
	p.latest.Store(&receivedRange{preferred, time.Now()})
}

// DrawPosition reports false if the tenant has no preference.
func (p *Preference) DrawPosition() (position Position, ok bool) {
	latest := p.latest.Load()
	if latest == nil || latest.Range == AllGateways {
		return 0, false
	}
	return Position(latest.Start + rand.Uint32N(latest.Width)), true
}
