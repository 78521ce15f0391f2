package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHighRatesThatPacingDoesNotSlowArePaced(t *testing.T) {
	for name, testCase := range map[string]struct {
		unpacedRate, pacedRate int
		expectedFraction       float64
	}{
		"idle":              {1000, 1000, 0},
		"independent calls": {5000, 5000, 1},
		"one caller":        {6000, 500, 0},
		"8 callers":         {30_000, 4000, 0},
		"1,000 callers":     {200_000, 250_000, 1},
	} {
		const stepCount = 6000
		var controller Controller
		now, pacedCount := time.Now(), 0.0
		for range stepCount {
			rate := testCase.unpacedRate
			if now = now.Add(10 * time.Millisecond); controller.Update(now) {
				rate = testCase.pacedRate
				pacedCount++
			}
			controller.CountRequests(rate / 100)
		}
		require.InDelta(t, testCase.expectedFraction, pacedCount/stepCount, 0.02, name)
	}
}

func TestPollIntervalFollowsTheRate(t *testing.T) {
	var controller Controller
	now := time.Now()
	controller.Update(now)
	var intervals []time.Duration
	for _, rate := range []float64{minShortPollRate / 2, 2 * minShortPollRate, minShortPollRate / 2} {
		controller.CountRequests(int(rate * windowLength.Seconds()))
		now = now.Add(windowLength)
		controller.Update(now)
		intervals = append(intervals, controller.GetPollInterval())
	}
	require.Equal(t, []time.Duration{PollInterval, Tick, PollInterval}, intervals)
}
