package indexclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOldSampleIsNotExtrapolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 2
		c := &Client{clocks: groupClocks{byGroup: map[uint32]groupClock{}}}
		c.clocks.record(groupID, &wire.CommitResponse{ElapsedMs: 1}, 0)
		time.Sleep(10 * time.Second)
		elapsedMs, ok := c.ConvertTime(groupID, time.Now().Add(9*time.Second))
		require.True(t, ok)
		require.EqualValues(t, 19_001, elapsedMs)

		time.Sleep(time.Millisecond)
		_, ok = c.ConvertTime(groupID, time.Now())
		require.False(t, ok)
	})
}
