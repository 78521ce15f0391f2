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
	// The minimum share of a repair's comparisons doubles at each repairDoublingInterval, up to their full rate.
	repairDoublingInterval = 20 * time.Second
	// Work after a longer pause than recoveryIdleTimeout belongs to a new recovery.
	recoveryIdleTimeout = 10 * time.Second
)

// recoveryFloor is the minimum share of the work that restores redundancy. It rises with the duration of that
// work, so a small store is copied without a burst, and a large one in a time that the load does not multiply.
type recoveryFloor struct{ startedAt, usedAt time.Time }

func (f *recoveryFloor) isActive(now time.Time) bool { return now.Sub(f.usedAt) <= recoveryIdleTimeout }

func (f *recoveryFloor) recordUse(now time.Time) {
	if !f.isActive(now) {
		f.startedAt = now
	}
	f.usedAt = now
}

func (f *recoveryFloor) getShare(now time.Time, doublingInterval time.Duration) float64 {
	if !f.isActive(now) {
		return MinShare
	}
	return min(MinShare*math.Exp2(float64(now.Sub(f.startedAt))/float64(doublingInterval)), 1)
}

// RecordPendingRepair is called every second or so while the node has placement groups to repair. Each needs a comparison
// from all of its members, so the node with the busiest cores would otherwise set the duration of the whole repair.
func (b *Budget) RecordPendingRepair(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.repair.recordUse(now)
}

// NewRecoveryThrottle returns the throttle for snapshots and the scrubs that they wait for.
func (b *Budget) NewRecoveryThrottle(coreCount int) *pace.Throttle {
	throttle := pace.NewYieldingThrottle(recoveryCoreFactor*coreCount, b.useRecoveryShare, NewLowPriorityThreads().RunJob)
	throttle.ReadThreadTime = readThreadTime
	return throttle
}

func (b *Budget) useRecoveryShare(now time.Time) float64 {
	b.mutex.Lock()
	b.recovery.recordUse(now)
	minShare := min(b.recovery.getShare(now, recoveryDoublingInterval), maxRecoveryFloor)
	b.mutex.Unlock()
	return b.useShare(Normal, minShare, true, now)
}
