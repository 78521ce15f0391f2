package bench

import (
	"fmt"
	"time"
)

// maxClockStep leaves most of expiryTolerance to rounding and to the skew between machines.
const maxClockStep = 500 * time.Millisecond

// clock gives Unix nanoseconds that follow the monotonic clock.
type clock struct {
	origin     time.Time
	originUnix int64
}

func newClock() clock {
	now := time.Now()
	return clock{origin: now, originUnix: now.UnixNano()}
}

func (c *clock) getTime() int64 { return c.originUnix + int64(time.Since(c.origin)) }

// checkWallClock fails if the wall clock, which a cluster's expiry times follow, has left the monotonic one.
func (c *clock) checkWallClock() error {
	now := time.Now()
	if step := time.Duration(now.UnixNano()-c.originUnix) - now.Sub(c.origin); step.Abs() > maxClockStep {
		return fmt.Errorf("this machine's clock stepped by %s during the run, so correct expiry times may be counted as wrong answers", step.Round(time.Millisecond))
	}
	return nil
}
