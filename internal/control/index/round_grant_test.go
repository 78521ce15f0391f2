package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrantKeepsTheRoundsOfAllGatewaysBelowTheLimit(t *testing.T) {
	grant, now := &roundGrant{maxRate: 10_000}, time.Now()
	var intervalMs uint32
	// Each gateway sends 2,500 rounds per second, unless the interval permits fewer.
	runSecond := func(gatewayCount int) (intervals map[uint32]bool) {
		intervals = map[uint32]bool{}
		for end := now.Add(time.Second); now.Before(end); {
			now = now.Add(max(400*time.Microsecond, time.Duration(intervalMs)*time.Millisecond) / time.Duration(gatewayCount))
			intervalMs = grant.countRound(now)
			intervals[intervalMs] = true
		}
		return intervals
	}
	for _, step := range []struct {
		gatewayCount       int
		expectedIntervalMs uint32
	}{{3, 0}, {6, 1}, {60, 8}, {600, maxRoundIntervalMs}, {15, 2}, {1, 0}} {
		runSecond(step.gatewayCount)
		require.Equal(t, map[uint32]bool{step.expectedIntervalMs: true}, runSecond(step.gatewayCount), "gateway_count=%d", step.gatewayCount)
	}
}

func TestLookupReturnsTheGrantedInterval(t *testing.T) {
	h := newHarness(t)
	h.service.grant.maxRate = 5
	require.Zero(t, h.startLookup(firstGroup, "k").waitForResponse().RoundIntervalMs)
	h.advanceClock(grantWindow)
	require.EqualValues(t, 1, h.startLookup(firstGroup, "k").waitForResponse().RoundIntervalMs)
}
