package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollWaitsOnlyWhileAFullGatewayDrains(t *testing.T) {
	for name, test := range map[string]struct{ requestCount, drainedPerCheck, expectedSleepCount int64 }{
		"half full": {maxRequests / 2, 1000, 0},
		"draining":  {maxRequests, maxRequests / 8, 4},
		"stalled":   {maxRequests, minDrainedPerCheck - 1, 1},
		"growing":   {maxRequests/2 + 1, -1, 1},
	} {
		var limits admission
		limits.requestCount.Store(test.requestCount)
		var sleepCount int64
		limits.waitWhileDraining(func(time.Duration) {
			sleepCount++
			limits.requestCount.Add(-test.drainedPerCheck)
		})
		require.Equal(t, test.expectedSleepCount, sleepCount, name)
	}
}
