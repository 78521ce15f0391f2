package tuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcsFollowTheLoad(t *testing.T) {
	scaler := procsScaler{count: 1, maxCount: 6}
	for _, step := range []struct {
		usedCores                    float64
		intervalCount, expectedCount int
	}{{0.8, 100, 1}, {1, 1, 2}, {1.2, 100, 2}, {6, 2, 6}, {0.1, 19, 6}, {0.1, 1, 3}, {0.1, 100, 1}} {
		for range step.intervalCount {
			scaler.recordLoad(step.usedCores, procsInterval)
		}
		require.Equal(t, step.expectedCount, scaler.count, "%+v", step)
	}
}
