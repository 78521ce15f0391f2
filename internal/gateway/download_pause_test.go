package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestDownloadFetchesAgainAfterAPauseHasUsedUpItsDeadline(t *testing.T) {
	value := makeRandomValue(4 << 20)
	download, err := startClusterWithValue(t, value, storageIDs...).openRange(t, body.Range{End: len(value)})
	require.NoError(t, err)
	download.releaseWindow()
	download.remaining.Start = 2 << 20

	data, err := download.peekWithRetries(time.Now().Add(-time.Second))
	require.NoError(t, err)
	require.NotEmpty(t, data)
	require.Equal(t, value[2<<20:][:len(data)], data)
}

// A locked mutex stands in for the second pause: the download needs it to leave a fetch that has timed out.
func TestDownloadFetchesAgainAfterASecondPause(t *testing.T) {
	t.Parallel()
	value := makeRandomValue(4 << 20)
	c := startClusterWithValue(t, value, storageIDs...)
	download, err := c.openRange(t, body.Range{End: len(value)})
	require.NoError(t, err)
	download.releaseWindow()
	download.remaining.Start = 2 << 20
	c.runLocked(func() { c.silentNodes = map[uint32]bool{4: true, 5: true, 6: true} })
	time.AfterFunc(time.Second, func() {
		c.gateway.loads.mutex.Lock()
		defer c.gateway.loads.mutex.Unlock()
		time.Sleep(answerTimeout)
		c.runLocked(func() { c.silentNodes = nil })
	})

	data, err := download.peekWithRetries(time.Now().Add(-time.Second))
	require.NoError(t, err)
	require.NotEmpty(t, data)
	require.Equal(t, value[2<<20:][:len(data)], data)
}

func TestRenewalsOfAPieceDeadlineAreBounded(t *testing.T) {
	for remainingTime, expectedCount := range map[time.Duration]int{time.Second: 0, 0: 1, -time.Second: maxPauseRenewals + 1} {
		var renewals deadlineRenewals
		for range expectedCount {
			require.True(t, renewals.tryRenew(remainingTime), "remainingTime=%v", remainingTime)
		}
		require.False(t, renewals.tryRenew(remainingTime), "remainingTime=%v", remainingTime)
	}
}
