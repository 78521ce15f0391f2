package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlippedBitLeavesTheCommittedElapsedTime(t *testing.T) {
	const elapsedMs = 123_456_789
	for bit := range 3 * 64 {
		summary := Summary{stampedElapsed: newRedundantTime(elapsedMs)}
		summary.stampedElapsed[bit/64] ^= 1 << (bit % 64)
		require.EqualValues(t, elapsedMs, summary.GetElapsedMs(), "bit=%d", bit)
	}
}
