package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRestartedBulkGetIsNotChargedAgain(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return nil, nil }
	})
	operation := c.beginOperation(t)
	operation.tenant.RequestsPerSecond = 1
	_, err := operation.GetMany([][]byte{[]byte("a"), []byte("b"), []byte("c")}, body.MaxSize, 1)
	require.NoError(t, err)
	require.NoError(t, operation.checkRateLimit())
}
