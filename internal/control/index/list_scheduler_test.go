package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestListOvertakesAnotherTenantsBacklog(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.runtime.setPaused("index list", true)
	workerCount, refusalCount := len(h.service.listWorkers.workers), 0
	var served []uint64
	tenantIDs := append(slices.Repeat([]uint64{testTenant}, 2*maxQueuedListsPerWorker*workerCount), testTenant+1)
	for _, tenantID := range tenantIDs {
		span := keyspan.ForTenant(tenantID)
		request := &wire.ListKeysRequest{GroupId: firstGroup, Start: span.Start, End: span.End, Limit: 10}
		h.service.ListKeys(request, func(_ *wire.ListKeysResponse, err error) {
			if err == nil {
				served = append(served, tenantID)
			} else if rpc.Classify(err).Code == rpc.CodeBusy {
				refusalCount++
			}
		})
	}
	h.runUntilIdle()
	h.runtime.setPaused("index list", false)
	h.runUntilIdle()
	require.Contains(t, served[:workerCount], uint64(testTenant+1))
	require.Positive(t, refusalCount)
	require.Len(t, served, len(tenantIDs)-refusalCount)
}
