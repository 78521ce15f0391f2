package scheduler

import (
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// reportClock dates the content of a node's heartbeats. Their arrival cannot: one may wait in a socket after its sender has stopped.
type reportClock struct {
	nonceIssuedAt time.Time
	// completeUntil is the time up to which the node has reported all that it knows, or zero.
	completeUntil time.Time
}

// dateReport returns the nonce for the response to request.
func (n *observedNode) dateReport(request *wire.HeartbeatRequest, now time.Time) (nonce uint64) {
	clock := &n.reportClock
	switch {
	case clock.nonceIssuedAt.IsZero():
		clock.nonceIssuedAt = now
	case request.Nonce == uint64(clock.nonceIssuedAt.UnixNano()):
		clock.completeUntil = clock.nonceIssuedAt.Add(-time.Duration(max(request.PendingWriteAgeMs, request.Storage.GetFileCheckLagMs())) * time.Millisecond)
		clock.nonceIssuedAt = now
	}
	return uint64(clock.nonceIssuedAt.UnixNano())
}

func (c *reportClock) getAge(now time.Time) *admin.Duration {
	if c.completeUntil.IsZero() {
		return nil
	}
	return new(admin.Duration(now.Sub(c.completeUntil).Round(time.Millisecond)))
}
