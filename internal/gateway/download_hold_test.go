package gateway

import (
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
