package readpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestDownloadFetchesAgainAfterAPauseHasUsedUpItsDeadline(t *testing.T) {
	value := fakecluster.MakeRandomValue(4 << 20)
	download, err := startClusterWithValue(t, value, fakecluster.StorageIDs...).openRange(t, body.Range{End: len(value)})
	require.NoError(t, err)
	download.releaseWindow()
	download.remaining.Start = 2 << 20

	data, err := download.peekWithRetries(time.Now().Add(-limits.AnswerTimeout - time.Second))
	require.NoError(t, err)
	require.NotEmpty(t, data)
	require.Equal(t, value[2<<20:][:len(data)], data)
}

// A locked mutex stands in for the second pause: the download needs it to leave a fetch that has timed out.
func TestDownloadFetchesAgainAfterASecondPause(t *testing.T) {
	t.Parallel()
	value := fakecluster.MakeRandomValue(4 << 20)
	c := startClusterWithValue(t, value, fakecluster.StorageIDs...)
	download, err := c.openRange(t, body.Range{End: len(value)})
	require.NoError(t, err)
	download.releaseWindow()
	download.remaining.Start = 2 << 20
	c.RunLocked(func() { c.SilentNodes = map[uint32]bool{4: true, 5: true, 6: true} })
	time.AfterFunc(time.Second, func() {
		c.service.loads.mutex.Lock()
		defer c.service.loads.mutex.Unlock()
		time.Sleep(limits.AnswerTimeout)
		c.RunLocked(func() { c.SilentNodes = nil })
	})

	data, err := download.peekWithRetries(time.Now().Add(-limits.AnswerTimeout - time.Second))
	require.NoError(t, err)
	require.NotEmpty(t, data)
	require.Equal(t, value[2<<20:][:len(data)], data)
}

func TestExtensionsOfAPieceDeadlineAreBounded(t *testing.T) {
	for remainingTime, expectedCount := range map[time.Duration]int{time.Second: 0, 0: 1, -time.Second: maxPauseExtensions + 1} {
		var extensions deadlineExtensions
		for range expectedCount {
			require.True(t, extensions.tryExtend(remainingTime), "remainingTime=%v", remainingTime)
		}
		require.False(t, extensions.tryExtend(remainingTime), "remainingTime=%v", remainingTime)
	}
}
