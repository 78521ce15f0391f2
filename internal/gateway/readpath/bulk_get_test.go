package readpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestBulkGetOfACollectedBodyWaitsForALeaderWhoseApplyLags(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.Bodies[5][body.Sum([]byte("new"))] = []byte("new")
		c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CallerConfirmsTerm {
				return fakecluster.NewHead(1, "old"), nil
			}
			return fakecluster.NewHead(2, "new"), nil
		}
	})
	items, err := c.beginOperation(t).GetMany([][]byte{[]byte("key")}, body.MaxSize, 0)
	require.NoError(t, err)
	require.Equal(t, "new", string(items[0].Value))
}

func TestRestartedBulkGetIsNotChargedAgain(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return nil, nil }
	})
	operation := c.beginOperation(t)
	operation.request.Tenant.RequestsPerSecond = 1
	_, err := operation.GetMany([][]byte{[]byte("a"), []byte("b"), []byte("c")}, body.MaxSize, 1)
	require.NoError(t, err)
	require.NoError(t, c.beginOperation(t).request.Admit(operation.request.Tenant, nil, admission.ReadCost))
}
