package gateway

import (
	"bytes"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

const busyTenantID, quietTenantID = 1, 2

func newContendedShares() (*fairShares, time.Time) {
	shares := newFairShares(minCoreCount)
	shares.reserve(quietTenantID, requestWork, ReadCost, shares.origin, 0)
	return shares, shares.origin
}

func TestLoneTenantIsNotLimited(t *testing.T) {
	shares := newFairShares(1)
	for range 100 {
		require.Zero(t, shares.reserve(busyTenantID, requestWork, 1e6, shares.origin, 0))
	}
}

func TestFloodingTenantGetsItsShareAndDelaysNobody(t *testing.T) {
	shares, now := newContendedShares()
	var last schedule
	for range tenantCostPerCoreSecond*minCoreCount + burstCosts[requestWork] {
		last = shares.reserve(busyTenantID, requestWork, ReadCost, now, time.Hour)
	}
	require.InEpsilon(t, time.Second, last.end, 0.001)
	require.Negative(t, shares.reserve(quietTenantID, requestWork, writeCost, now, 0).start)
	require.Negative(t, shares.reserve(busyTenantID, sizedWork, writeCost, now, 0).start)
}

func TestTenantWithinItsShareIsNotDelayed(t *testing.T) {
	shares, now := newContendedShares()
	for range 5000 {
		require.Negative(t, shares.reserve(busyTenantID, requestWork, tenantCostPerCoreSecond*minCoreCount/1000, now, 0).start)
		require.Negative(t, shares.reserve(quietTenantID, requestWork, ReadCost, now, 0).start)
		now = now.Add(time.Millisecond)
	}
}

func TestLimitEndsWhenOtherTenantsStop(t *testing.T) {
	shares, now := newContendedShares()
	shares.reserve(busyTenantID, requestWork, 1e6, now, 0)
	require.Positive(t, shares.reserve(busyTenantID, requestWork, ReadCost, now.Add(contentionTime/2), 0).start)
	require.Zero(t, shares.reserve(busyTenantID, requestWork, ReadCost, now.Add(contentionTime), 0))
}

func TestRefusedWorkIsNotCharged(t *testing.T) {
	shares, now := newContendedShares()
	shares.reserve(busyTenantID, requestWork, 1e6, now, 0)
	refused := shares.reserve(busyTenantID, requestWork, writeCost, now, time.Second)
	require.Greater(t, refused.start, time.Second)
	require.Equal(t, refused, shares.reserve(busyTenantID, requestWork, writeCost, now, time.Second))
}

func TestIdleTenantsAreForgotten(t *testing.T) {
	shares, now := newContendedShares()
	for tenantID := range uint64(1000) {
		shares.reserve(tenantID+1, requestWork, ReadCost, now, 0)
	}
	shares.reserve(busyTenantID, requestWork, ReadCost, now.Add(sweepInterval), 0)
	require.Len(t, shares.busyUntil, 1)
}

// setBacklog keeps the shares contended, and gives the operation's tenant work of class for the next backlog.
func setBacklog(operation *Operation, class workClass, backlog time.Duration) {
	shares := operation.gateway.admission.fairShares
	shares.lastTenantID, shares.contendedUntil = operation.tenant.ID, time.Hour
	var ends [workClassCount]time.Duration
	ends[class] = time.Since(shares.origin) + time.Duration(burstCosts[class])*shares.costTime + backlog
	shares.busyUntil[operation.tenant.ID] = ends
}

func TestEveryKindOfSizedWorkIsLimited(t *testing.T) {
	key, value := []byte("key"), make([]byte, 2*maxUnreservedBytes)
	for name, run := range map[string]func(*Operation) error{
		"upload":         func(o *Operation) error { _, err := o.ReadValue(bytes.NewReader(value), len(value)); return err },
		"chunked upload": func(o *Operation) error { _, err := o.ReadValue(bytes.NewReader(value), -1); return err },
		"form upload": func(o *Operation) error {
			_, err := o.ReadBoundedValue(bytes.NewReader(value), body.MaxSize)
			return err
		},
		"download":   func(o *Operation) error { _, _, err := o.Get(key, nil); return err },
		"list":       func(o *Operation) error { _, err := o.List(ListQuery{Limit: MaxListLimit}, nil); return err },
		"bulk get":   func(o *Operation) error { _, err := o.GetMany([][]byte{key}, body.MaxSize); return err },
		"bulk write": func(o *Operation) error { return o.WriteMany([]BulkWrite{{Key: key, IsDelete: true}}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFakeCluster(t, func(c *fakeCluster) {
				c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, string(value)), nil }
			})
			operation := c.beginOperation(t)
			setBacklog(operation, sizedWork, time.Hour)
			start := time.Now()
			require.ErrorContains(t, run(operation), "over its share")
			require.Greater(t, time.Since(start), answerTimeout/4, "the refusal was not delayed")
			var delays dto.Metric
			require.NoError(t, c.gateway.metrics.shareDelays.Write(&delays))
			require.Positive(t, delays.GetCounter().GetValue())
		})
	}
}

func TestBatchIsSpreadOverItsReservedTime(t *testing.T) {
	const duration, itemCount = 100 * time.Millisecond, 10
	operation := startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t)
	start := time.Now()
	setBacklog(operation, sizedWork, 0)
	waitForItem, err := operation.reserveBatch(Cost(duration/operation.gateway.admission.fairShares.costTime), itemCount)
	require.NoError(t, err)
	waitForItem(operation.task, itemCount-1)
	require.Greater(t, time.Since(start), duration*8/10)
}

func TestLargestBatchLeavesTimeToFinish(t *testing.T) {
	operation := startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t)
	setBacklog(operation, sizedWork, 0)
	reserved, err := operation.reserveShare(sizedWork, 1e9, time.Now())
	require.NoError(t, err)
	require.LessOrEqual(t, reserved.end, answerTimeout/2)
}

func TestRefundShortensTheBacklog(t *testing.T) {
	shares, now := newContendedShares()
	shares.reserve(busyTenantID, sizedWork, 1e6, now, 0)
	shares.reserve(busyTenantID, sizedWork, -1e6, now, 0)
	require.Negative(t, shares.reserve(busyTenantID, sizedWork, ReadCost, now, 0).start)
}

func TestEachUploadedByteIsChargedOnce(t *testing.T) {
	require.Equal(t, writeCost+getTransferCost(maxUnreservedBytes, uploadWeight), GetWriteCost(maxUnreservedBytes))
	require.Equal(t, writeCost, GetWriteCost(maxUnreservedBytes+1))
	require.Equal(t, writeCost, GetWriteCost(-1))
}
