package gateway

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (c *fakeCluster) registerHolds(server *rpc.Server, nodeID uint32) {
	wire.HoldBody.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.HoldBodyRequest) (*wire.Empty, error) {
		c.runLocked(func() {
			if request.DurationMs > 0 {
				c.heldCounts[nodeID]++
			} else {
				c.releasedCounts[nodeID]++
			}
		})
		return &wire.Empty{}, nil
	})
}

func TestDownloadHoldsItsBodyOnEachMemberUntilItEnds(t *testing.T) {
	t.Parallel()
	for size, minHeldCount := range map[int]int{maxUnstreamedBytes + 1: 1, maxWindowBytes + 1: 2} {
		c := startClusterWithValue(t, makeRandomValue(size), storageIDs...)
		require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
		waitForRequests := func(counts []int, minCount int) {
			require.Eventually(t, func() (isReached bool) {
				c.runLocked(func() { isReached = slices.Min(counts[storageIDs[0]:]) >= minCount })
				return isReached
			}, time.Minute, time.Millisecond)
		}
		download, err := c.openRange(t, body.Range{End: size})
		require.NoError(t, err)
		waitForRequests(c.heldCounts[:], minHeldCount)
		download.operation.releaseBodies()
		waitForRequests(c.releasedCounts[:], 1)
	}
}

func TestDownloadKeepsItsWindowIfItsHoldIsLate(t *testing.T) {
	t.Parallel()
	value := makeRandomValue(maxWindowBytes)
	c := startClusterWithValue(t, value, storageIDs...)
	download, err := c.openRange(t, body.Range{Start: body.ChunkSize, End: len(value)}) // A part of a piece is not cached.
	require.NoError(t, err)
	download.hold.Release()
	download.hold = c.gateway.storage.StartHold(body.Sum(value), -time.Second) // as after a pause of 1 s
	c.runLocked(func() {
		for _, bodies := range c.bodies {
			clear(bodies)
		}
	})
	output := recordingOutput{isSlow: true}
	require.NoError(t, download.SendTo(&output))
	require.True(t, bytes.Equal(value[body.ChunkSize:], output.received))
}

func TestDownloadFetchesAgainIfTooManyWindowsAreKept(t *testing.T) {
	t.Parallel()
	value := makeRandomValue(maxWindowBytes)
	c := startClusterWithValue(t, value, storageIDs...)
	require.True(t, c.gateway.keptWindows.TryAcquire(maxKeptWindowCount))
	download, err := c.openRange(t, body.Range{Start: body.ChunkSize, End: len(value)})
	require.NoError(t, err)
	download.hold.Release()
	download.hold = c.gateway.storage.StartHold(body.Sum(value), -time.Second)
	data, err := download.peekBytes()
	require.NoError(t, err)
	require.NoError(t, download.writeBytes(&recordingOutput{isSlow: true}, data))
	require.Empty(t, download.window)
}

// Without the restart, each node would get its first request after 0 s and its fifth after 20 s.
func TestHoldIsRepeatedAfterARestartOfAMember(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	waitForRequests := func(minCount int, timeout time.Duration) {
		require.Eventually(t, func() (isReached bool) {
			c.runLocked(func() { isReached = c.heldCounts[storageIDs[0]] >= minCount })
			return isReached
		}, timeout, time.Millisecond)
	}
	hold := c.gateway.storage.StartHold(body.Hash{1}, 0)
	defer hold.Release()
	waitForRequests(1, time.Minute)
	restarted := c.gateway.Maps.Get().Nodes[storageIDs[0]].CloneVT()
	restarted.RegisteredEpoch = 3
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 2, Epoch: 3, Nodes: []*wire.Node{restarted}}))
	waitForRequests(5, 17*time.Second)
}
