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
			// A host withholds over a tenth of the time even from cores that are mostly idle.
			unused := current.Idle - previous.Idle + current.Stolen - previous.Stolen
			g.Loop.Pacing.RecordBusyFraction(1 - unused/elapsed)
		}
		previous = current
	})
}
