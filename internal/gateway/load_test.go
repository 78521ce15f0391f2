package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

func TestGetLeavesASharedFetchAtItsOwnDeadline(t *testing.T) {
	head := newHead(1, "value")
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return head, nil }
	})
	loaded, _ := c.gateway.loads.join(bodycache.NewKey(c.beginOperation(t).getCacheKey(body.Hash(head.Hash)), int(head.Size)))

	early := c.beginOperation(t)
	early.deadline = time.Now().Add(100 * time.Millisecond)
	_, err := early.loadBody(head, false)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status)
	early.releaseBodies()

	// The fetch still serves the gets that have time left.
	c.gateway.loads.finish(loaded, storageclient.FetchResult{Data: []byte("value")})
	_, value, err := c.beginOperation(t).Get([]byte("key"), SelectWholeValue)
	require.NoError(t, err)
	require.Equal(t, "value", string(value.Data))
}

func TestCacheAndFetchesAreSharedOnlyWithinATenant(t *testing.T) {
	for _, size := range []int{10, 100 << 10} {
		value := strings.Repeat("v", size)
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.bodies[4][body.Sum([]byte(value))] = []byte(value)
			c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, value), nil }
		})
		for _, step := range []struct{ tenantID, expectedFetchCount int }{{1, 1}, {1, 1}, {2, 2}, {2, 2}} {
			operation := c.beginOperation(t)
			operation.tenant.ID = uint64(step.tenantID)
			items, err := operation.GetMany(slices.Repeat([][]byte{[]byte("key")}, 16), body.MaxSize, 0)
			require.NoError(t, err)
			require.Equal(t, value, string(items[15].Value))
			c.mutex.Lock()
			fetchCount := c.fetchCount
			c.mutex.Unlock()
			require.Equal(t, step.expectedFetchCount, fetchCount, "size=%d step=%v", size, step)
		}
	}
}
