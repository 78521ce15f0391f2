package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestCopyStoresABodyThatTooFewMembersHave(t *testing.T) {
	hash := body.Sum([]byte("value"))
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.bodies[5][hash], c.refusesAbsentRenewals = []byte("value"), true
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, "value"), nil }
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	_, err := c.beginOperation(t).Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, WriteOptions{})
	require.NoError(t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Contains(t, []string{string(c.bodies[4][hash]), string(c.bodies[6][hash])}, "value")
}
