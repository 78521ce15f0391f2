package readpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

func TestChangesWaitForTheFirstMap(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	maps := clustermap.NewHolder()
	c.service.Base = &node.Base{Maps: maps}
	_, err := setTimeout(c.beginOperation(t), 50*time.Millisecond).OpenChangeFeed(nil, nil)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind, err)
	result, _ := setTimeout(c.beginOperation(t), 50*time.Millisecond).GetAndWatch(GetRequest{Key: []byte("key")}, func() {})
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(result.Err).Kind, result.Err)

	time.AfterFunc(50*time.Millisecond, func() {
		maps.Publish(&clustermap.Map{Epoch: 1, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel3}})
	})
	_, err = c.beginOperation(t).OpenChangeFeed(nil, nil)
	require.NoError(t, err)
}
