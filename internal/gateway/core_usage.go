package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/platform/budget"
)

const coreSampleInterval = 400 * time.Millisecond

// FollowCoreUsage makes write rounds longer while the gateway's cores are busy. Without it they stay short.
func (g *Gateway) FollowCoreUsage() {
	previous := budget.ReadCoreTimes()
	g.Repeat(coreSampleInterval, func() {
		current := budget.ReadCoreTimes()
		if elapsed := current.Total - previous.Total; elapsed > 0 {
			g.Loop.Pacing.RecordBusyFraction(1 - (current.Idle-previous.Idle)/elapsed)
		}
		previous = current
	})
}
