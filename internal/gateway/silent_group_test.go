package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPutToASilentGroupReleasesScarceMemory(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return &wire.Head{}, nil }
	})
	holder := c.beginOperation(t)
	holder.tenant.ID++
	require.NoError(t, holder.ReserveMemory(holder.GetMaxReservation()))
	c.mutex.Lock() // blocks every control node
	defer c.mutex.Unlock()
	require.ErrorContains(t, c.putValue(t, string(make([]byte, 100_000)), answerTimeout), errGroupSilent.Error())
	require.False(t, c.gateway.scheduler.IsMemoryScarce())
}
