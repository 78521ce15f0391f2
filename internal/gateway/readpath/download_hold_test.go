package readpath

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestDownloadHoldsItsBodyOnEachMemberUntilItEnds(t *testing.T) {
	t.Parallel()
	for size, minHeldCount := range map[int]int{maxUnstreamedBytes + 1: 1, maxWindowBytes + 1: 2} {
		c := startClusterWithValue(t, fakecluster.MakeRandomValue(size), fakecluster.StorageIDs...)
		require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
		waitForRequests := func(counts []int, minCount int) {
			require.Eventually(t, func() (isReached bool) {
				c.RunLocked(func() { isReached = slices.Min(counts[fakecluster.StorageIDs[0]:]) >= minCount })
				return isReached
			}, time.Minute, time.Millisecond)
		}
		download, err := c.openRange(t, body.Range{End: size})
		require.NoError(t, err)
		waitForRequests(c.HeldCounts[:], minHeldCount)
		download.reader.ReleaseBodies()
		waitForRequests(c.ReleasedCounts[:], 1)
	}
}

func TestDownloadKeepsItsWindowIfItsHoldIsLate(t *testing.T) {
	t.Parallel()
	value := fakecluster.MakeRandomValue(maxWindowBytes)
	c := startClusterWithValue(t, value, fakecluster.StorageIDs...)
	download, err := c.openRange(t, body.Range{Start: body.ChunkSize, End: len(value)}) // A part of a piece is not cached.
	require.NoError(t, err)
	download.hold.Release()
	download.hold = c.service.storage.StartHold(body.ComputeStorageID(value), -time.Second) // as after a pause of 1 s
	c.RunLocked(func() {
		for _, bodies := range c.Bodies {
			clear(bodies)
		}
	})
	output := fakecluster.RecordingOutput{IsSlow: true}
	require.NoError(t, download.SendTo(&output))
	require.True(t, bytes.Equal(value[body.ChunkSize:], output.Received))
}

func TestDownloadFetchesAgainIfTooManyWindowsAreKept(t *testing.T) {
	t.Parallel()
	value := fakecluster.MakeRandomValue(maxWindowBytes)
	c := startClusterWithValue(t, value, fakecluster.StorageIDs...)
	require.True(t, c.service.keptWindows.TryAcquire(maxKeptWindowCount))
	download, err := c.openRange(t, body.Range{Start: body.ChunkSize, End: len(value)})
	require.NoError(t, err)
	download.hold.Release()
	download.hold = c.service.storage.StartHold(body.ComputeStorageID(value), -time.Second)
	data, err := download.peekBytes()
	require.NoError(t, err)
	require.NoError(t, download.writeBytes(&fakecluster.RecordingOutput{IsSlow: true}, data))
	require.Empty(t, download.window)
}

// Without the restart, each node would get its first request after 0 s and its fifth after 20 s.
func TestHoldIsRepeatedAfterARestartOfAMember(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	waitForRequests := func(minCount int, timeout time.Duration) {
		require.Eventually(t, func() (isReached bool) {
			c.RunLocked(func() { isReached = c.HeldCounts[fakecluster.StorageIDs[0]] >= minCount })
			return isReached
		}, timeout, time.Millisecond)
	}
	hold := c.service.storage.StartHold(body.StorageID{1}, 0)
	defer hold.Release()
	waitForRequests(1, time.Minute)
	restarted := c.Base.Maps.Get().Nodes[fakecluster.StorageIDs[0]].CloneVT()
	restarted.RegisteredEpoch = 3
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 2, Epoch: 3, Nodes: []*wire.Node{restarted}}))
	waitForRequests(5, 17*time.Second)
}
