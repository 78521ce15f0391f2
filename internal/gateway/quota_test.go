package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

const testQuotaBytes = 10_000

// startQuotaCluster counts 100 bytes of usage for each write, on top of initialBytes.
func startQuotaCluster(t *testing.T, initialBytes uint64) *fakeCluster {
	return startFakeCluster(t, func(c *fakeCluster) {
		usedBytes := initialBytes
		c.onUsage = func() (uint64, error) { return usedBytes, nil }
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) {
			usedBytes += 100
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
}

func (c *fakeCluster) writeBulk(t *testing.T, count int, isDelete bool) error {
	operation := c.beginOperation(t)
	operation.tenant.QuotaBytes = testQuotaBytes
	require.NoError(t, operation.ReserveMemory(1<<20))
	writes := make([]BulkWrite, count)
	for index := range writes {
		writes[index] = BulkWrite{Key: fmt.Append(nil, index), IsDelete: isDelete, Value: make([]byte, 100)}
	}
	return operation.WriteMany(writes)
}

func (c *fakeCluster) chargeQuota(t *testing.T, quotaBytes uint64, byteCount int, timeout time.Duration) error {
	operation := setTimeout(c.beginOperation(t), timeout)
	operation.tenant.QuotaBytes = quotaBytes
	return operation.chargeQuota(byteCount)
}

func TestQuotaRefusesAllOfABulkPutOrNoneOfIt(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes-1)
	require.NoError(t, c.writeBulk(t, 2*maxBulkConcurrency, false))
	require.Equal(t, "quota_exceeded", apierror.Classify(c.writeBulk(t, 2, false)).Code)
	require.NoError(t, c.writeBulk(t, 2, true))
}

func TestUsageIsMeasuredOncePerHundredthOfTheQuota(t *testing.T) {
	measurementCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onUsage = func() (uint64, error) {
			measurementCount++
			return 0, nil
		}
	})
	for range 1001 {
		require.NoError(t, c.chargeQuota(t, testQuotaBytes, 1, time.Minute))
		require.NoError(t, c.chargeQuota(t, 0, testQuotaBytes, time.Minute))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.InDelta(t, 10, measurementCount, 1)
}

func TestGatewaysShareOneHundredthOfTheQuota(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes)
	delta := &wire.MapDelta{BaseEpoch: 1, Epoch: 2}
	for nodeID := range uint32(10) {
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: 100 + nodeID, Role: wire.Role_ROLE_GATEWAY})
	}
	require.NoError(t, c.gateway.Maps.Apply(delta))
	require.Eventually(t, func() bool { return c.gateway.gatewayCount.Load() == 10 }, time.Minute, time.Millisecond)
	require.NoError(t, c.chargeQuota(t, testQuotaBytes, testQuotaBytes/1000, time.Minute))
	require.Equal(t, "quota_exceeded", apierror.Classify(c.chargeQuota(t, testQuotaBytes, 1, time.Minute)).Code)
}

func TestUnmeasurableUsageRenewsTheAllowanceOnce(t *testing.T) {
	usageErr := rpc.Errorf(rpc.CodeUnavailable, "no leader")
	c := startFakeCluster(t, func(c *fakeCluster) { c.onUsage = func() (uint64, error) { return 0, usageErr } })
	chargeQuota := func(timeout time.Duration) error {
		return c.chargeQuota(t, testQuotaBytes, testQuotaBytes/50, timeout)
	}
	require.NoError(t, chargeQuota(time.Minute))
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(chargeQuota(time.Millisecond)).Status)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(chargeQuota(time.Minute)).Status)
	c.mutex.Lock()
	usageErr = nil
	c.mutex.Unlock()
	require.NoError(t, chargeQuota(time.Minute))
}

func TestPutIsNotRefusedByAMeasurementFromBeforeItsStart(t *testing.T) {
	c := startQuotaCluster(t, 0)
	operation := c.beginOperation(t)
	meter, release := &c.gateway.limits.getTenant(operation.tenant.ID).quota, make(chan struct{})
	meter.measurements.DoChan("", func() (any, error) {
		<-release
		return nil, newQuotaError(operation.tenant)
	})
	defer time.AfterFunc(100*time.Millisecond, func() { close(release) }).Stop()
	require.NoError(t, c.chargeQuota(t, testQuotaBytes, testQuotaBytes, time.Minute))
}
