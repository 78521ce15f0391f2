package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLargeStepsLoseTheirSeconds(t *testing.T) {
	for stepMs, expected := range map[int64]time.Duration{86_400_767: 24 * time.Hour, -86_396_000: -24 * time.Hour, 7200: 7 * time.Second} {
		require.Equal(t, expected, roundStep(stepMs))
	}
}
