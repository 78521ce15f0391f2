package writepath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestBulkPutJudgesExpiryByTheGroupsClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.ClockOffset = clockOffset
			c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		})
		operation := c.beginOperation(t)
		require.NoError(t, operation.request.ReserveMemory(0))
		writes := []BulkWrite{{Key: []byte("a")}, {Key: []byte("b"), Attributes: Attributes{ExpiresAt: time.Now().Add(clockOffset / 2).Unix()}}}
		require.NoError(t, writes[1].Validate())
		if err := operation.WriteMany(writes); clockOffset < 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, `key "b": expires_at`)
		}
		require.Equal(t, clockOffset < 0, writes[0].IsApplied)
	}
}

func TestBulkPutWithAnExpiryWithinDowntimeChangesNothing(t *testing.T) {
	expiresAt := time.Now().Add(time.Hour)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.LatestTimeMs = expiresAt.UnixMilli()
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	operation := setTimeout(c.beginOperation(t), fakecluster.FailingTimeout)
	require.NoError(t, operation.request.ReserveMemory(0))
	writes := []BulkWrite{{Key: []byte("a")}, {Key: []byte("b"), Attributes: Attributes{ExpiresAt: expiresAt.Unix()}}}
	err := operation.WriteMany(writes)
	require.False(t, writes[0].IsApplied)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind)
}
