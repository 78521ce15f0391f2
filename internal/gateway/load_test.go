package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

func TestGetLeavesASharedFetchAtItsOwnDeadline(t *testing.T) {
	head := newHead(1, "value")
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return head, nil }
	})
	fetcher := c.beginOperation(t)
	fetcher.loaded, _ = c.gateway.loads.join(body.Hash(head.Hash))

	early := c.beginOperation(t)
	early.deadline = time.Now().Add(100 * time.Millisecond)
	_, err := early.loadBody(head)
	require.Equal(t, http.StatusServiceUnavailable, Classify(err).Status)
	early.releaseBody()

	// The fetch still serves the gets that have time left.
	fetcher.loaded.data = []byte("value")
	close(fetcher.loaded.ready)
	_, value, err := c.beginOperation(t).Get([]byte("key"), nil)
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}
