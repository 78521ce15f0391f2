package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestListHoldsNoMemoryWhileItsGroupFails(t *testing.T) {
	var hadFreeBudget []bool
	c := startFakeCluster(t, func(c *fakeCluster) {
		recordBudget := func() {
			scheduler := c.gateway.scheduler
			first, _ := scheduler.TryReserveMemory(2, scheduler.GetMaxReservation())
			second, err := scheduler.TryReserveMemory(3, scheduler.GetMaxReservation())
			first.Release()
			second.Release()
			hadFreeBudget = append(hadFreeBudget, err == nil)
		}
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			if recordBudget(); len(hadFreeBudget) == 1 {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "no leader")
			}
			return &wire.Head{}, nil
		}
		c.onList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			recordBudget()
			return &wire.ListKeysResponse{NextStart: request.End}
		}
	})
	_, err := c.beginOperation(t).List(ListQuery{Limit: MaxListLimit}, nil)
	require.NoError(t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(t, []bool{true, true}, hadFreeBudget[:2])
	require.False(t, hadFreeBudget[len(hadFreeBudget)-1], "the page is reserved before it is requested")
}
