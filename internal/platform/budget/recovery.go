package budget

import (
	"math"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// recoveryCoreFactor makes the full rate of a recovery three quarters of the cores.
	recoveryCoreFactor = 3
	// The minimum share of a recovery doubles at each recoveryDoublingInterval, from MinShare to maxRecoveryFloor.
	recoveryDoublingInterval = 3 * time.Second
	maxRecoveryFloor         = 2.0 / 3
	// Work after a longer pause than recoveryIdleTimeout belongs to a new recovery.
	recoveryIdleTimeout = 10 * time.Second
)

// recoveryFloor is the minimum share of the work that restores a group's redundancy. It rises with the duration of that
// work, so a small store is copied without a burst, and a large one in a time that the load does not multiply.
type recoveryFloor struct{ startedAt, usedAt time.Time }

func (f *recoveryFloor) updateShare(now time.Time) float64 {
	if now.Sub(f.usedAt) > recoveryIdleTimeout {
		f.startedAt = now
	}
	f.usedAt = now
	return min(MinShare*math.Exp2(float64(now.Sub(f.startedAt))/float64(recoveryDoublingInterval)), maxRecoveryFloor)
}

// NewRecoveryThrottle returns the throttle for snapshots and the scrubs that they wait for.
func (b *Budget) NewRecoveryThrottle(coreCount int) *pace.Throttle {
	throttle := pace.NewYieldingThrottle(recoveryCoreFactor*coreCount, b.useRecoveryShare, NewLowPriorityThreads().RunJob)
	throttle.ReadThreadTime = readThreadTime
	return throttle
}

func (b *Budget) useRecoveryShare(now time.Time) float64 {
	b.mutex.Lock()
	minShare := b.recovery.updateShare(now)
	b.mutex.Unlock()
	return b.useShare(Normal, minShare, true, now)
}
