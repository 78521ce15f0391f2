package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSteps returns the elapsed virtual time and the longest time without a pause.
func runSteps(coreCount, stepCount int, stepDuration time.Duration) (elapsed, longestRun time.Duration) {
	start := time.Unix(1_800_000_000, 0)
	now, runStart, throttle := start, start, NewThrottle(coreCount)
	throttle.now = func() time.Time { return now }
	throttle.sleep = func(delay time.Duration) {
		now = now.Add(delay)
		runStart = now
	}
	work := throttle.StartWork()
	for range stepCount {
		now = now.Add(stepDuration)
		longestRun = max(longestRun, now.Sub(runStart))
		work.CountStep()
	}
	return now.Sub(start), longestRun
}

func TestThrottleAllowsAQuarterOfTheCoresInShortSlices(t *testing.T) {
	for coreCount, expected := range map[int]time.Duration{1: 4 * time.Second, 2: 2 * time.Second} {
		elapsed, longestRun := runSteps(coreCount, 1_000_000, time.Microsecond)
		require.InEpsilon(t, expected, elapsed, 0.01)
		require.Less(t, longestRun, 3*time.Millisecond)
	}
	elapsed, _ := runSteps(4, 1_000_000, time.Microsecond)
	require.Equal(t, time.Second, elapsed)
}

func TestThrottleHardlyChargesAWaitForTheDisk(t *testing.T) {
	elapsed, _ := runSteps(2, 100*stepsPerClockCheck, 10*time.Millisecond)
	require.InEpsilon(t, 100*stepsPerClockCheck*10*time.Millisecond, elapsed, 0.03)
}

func TestWorkersShareOneThrottle(t *testing.T) {
	start, throttle := time.Unix(1_800_000_000, 0), NewThrottle(4)
	throttle.now = func() time.Time { return start.Add(2 * time.Millisecond) }
	firstDelay := throttle.chargeSlice(start)
	require.LessOrEqual(t, firstDelay, time.Duration(0))
	require.Equal(t, firstDelay+2*time.Millisecond, throttle.chargeSlice(start))
}

func TestThrottleWithThreadTimeBoundsTheChargeForAWait(t *testing.T) {
	now, throttle := time.Unix(1_800_000_000, 0), NewThrottle(1)
	var threadTime, sleptTime time.Duration
	throttle.now, throttle.ReadThreadTime = func() time.Time { return now }, func() time.Duration { return threadTime }
	throttle.sleep = func(delay time.Duration) { now, sleptTime = now.Add(delay), sleptTime+delay }
	work := throttle.StartWork()
	for range 100 {
		now, threadTime = now.Add(8*sliceDuration), threadTime+sliceDuration // The thread gets an eighth of the core.
		work.Pause()
	}
	require.Less(t, sleptTime.Seconds(), maxChargeFactor*threadTime.Seconds()/backgroundShare)
}
