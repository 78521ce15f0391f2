package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

func TestBulkPutWithAnExpiryWithinDowntimeChangesNothing(t *testing.T) {
	expiresAt := time.Now().Add(time.Hour)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.latestTimeMs = expiresAt.UnixMilli()
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	operation := setTimeout(c.beginOperation(t), failingTimeout)
	require.NoError(t, operation.ReserveMemory(0))
	writes := []BulkWrite{{Key: []byte("a")}, {Key: []byte("b"), Attributes: Attributes{ExpiresAt: expiresAt.Unix()}}}
	err := operation.WriteMany(writes)
	require.False(t, writes[0].IsApplied)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status)
}
