package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestGatewayThatIsNotReadyReportsItsClockToEveryReplica(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	require.Eventually(t, func() (isReported bool) {
		c.runLocked(func() { isReported = slices.Min(c.clockReportCounts[controlIDs[0]:]) > 0 })
		return isReported
	}, time.Minute, time.Millisecond)
	require.Error(t, c.gateway.CheckReadiness())
}
