package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRetryThatPrecedesTheFirstMapIsMarked(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) { c.withholdsMap = true })
	c.firstMap.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2}
	defer time.AfterFunc(100*time.Millisecond, func() { _ = c.gateway.Maps.Apply(c.firstMap) }).Stop()
	var w pendingWrite
	require.NoError(t, setTimeout(c.beginOperation(t), time.Minute).identifyWrite(&w, []byte("key"), WriteOptions{Attempt: AttemptRetry}))
	require.True(t, w.Write.IsClientRetry)
	require.NotEmpty(t, w.Write.ContentId)
}
