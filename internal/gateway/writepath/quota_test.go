package writepath

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

const testQuotaBytes = 10_000

// startQuotaCluster counts 100 bytes of usage for each write, on top of initialBytes.
func startQuotaCluster(t *testing.T, initialBytes uint64) *fakeCluster {
	return startFakeCluster(t, func(c *fakeCluster) {
		usedBytes := initialBytes
		c.OnUsage = func() (uint64, error) { return usedBytes, nil }
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			usedBytes += 100
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
}

func (c *fakeCluster) writeBulk(t *testing.T, count int, isDelete bool) error {
	operation := c.beginOperation(t)
	operation.request.Tenant.QuotaBytes = testQuotaBytes
	require.NoError(t, operation.request.ReserveMemory(1<<20))
	writes := make([]BulkWrite, count)
	for index := range writes {
		writes[index] = BulkWrite{Key: fmt.Append(nil, index), IsDelete: isDelete, Value: make([]byte, 100)}
	}
	return operation.WriteMany(writes)
}

func (c *fakeCluster) chargeQuota(t *testing.T, quotaBytes uint64, byteCount int, timeout time.Duration) error {
	operation := setTimeout(c.beginOperation(t), timeout)
	operation.request.Tenant.QuotaBytes = quotaBytes
	return operation.chargeQuota(byteCount)
}

func TestQuotaRefusesAllOfABulkPutOrNoneOfIt(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes-1)
	require.NoError(t, c.writeBulk(t, 2*inflight.MaxBulkConcurrency, false))
	require.Equal(t, "quota_exceeded", apierror.Classify(c.writeBulk(t, 2, false)).Code)
	require.NoError(t, c.writeBulk(t, 2, true))
}

func TestUsageIsMeasuredOncePerHundredthOfTheQuota(t *testing.T) {
	measurementCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnUsage = func() (uint64, error) {
			measurementCount++
			return 0, nil
		}
	})
	for range 1001 {
		require.NoError(t, c.chargeQuota(t, testQuotaBytes, 1, time.Minute))
		require.NoError(t, c.chargeQuota(t, 0, testQuotaBytes, time.Minute))
	}
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.InDelta(t, 10, measurementCount, 1)
}

func TestGatewaysShareOneHundredthOfTheQuota(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes)
	delta := &wire.MapDelta{BaseEpoch: 1, Epoch: 2}
	for nodeID := range uint32(10) {
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: 100 + nodeID, Role: wire.Role_ROLE_GATEWAY})
	}
	require.NoError(t, c.Base.Maps.Apply(delta))
	require.Eventually(t, func() bool { return c.service.gatewayCount.Load() == 10 }, time.Minute, time.Millisecond)
	require.NoError(t, c.chargeQuota(t, testQuotaBytes, testQuotaBytes/1000, time.Minute))
	require.Equal(t, "quota_exceeded", apierror.Classify(c.chargeQuota(t, testQuotaBytes, 1, time.Minute)).Code)
}

func TestUnmeasurableUsageRenewsTheAllowanceOnce(t *testing.T) {
	usageErr := rpc.Errorf(rpc.CodeUnavailable, "no leader")
	c := startFakeCluster(t, func(c *fakeCluster) { c.OnUsage = func() (uint64, error) { return 0, usageErr } })
	chargeQuota := func(timeout time.Duration) error {
		return c.chargeQuota(t, testQuotaBytes, testQuotaBytes/50, timeout)
	}
	require.NoError(t, chargeQuota(time.Minute))
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(chargeQuota(time.Millisecond)).Kind)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(chargeQuota(time.Minute)).Kind)
	c.Mutex.Lock()
	usageErr = nil
	c.Mutex.Unlock()
	require.NoError(t, chargeQuota(time.Minute))
}

func TestPutIsNotRefusedByAMeasurementFromBeforeItsStart(t *testing.T) {
	c := startQuotaCluster(t, 0)
	operation := c.beginOperation(t)
	meter, release := &c.service.tenants.Get(operation.request.Tenant.ID).quota, make(chan struct{})
	meter.measurements.DoChan("", func() (any, error) {
		<-release
		return nil, newQuotaError(operation.request.Tenant)
	})
	defer time.AfterFunc(100*time.Millisecond, func() { close(release) }).Stop()
	require.NoError(t, c.chargeQuota(t, testQuotaBytes, testQuotaBytes, time.Minute))
}

func TestRepeatedPutGetsItsResultOverQuota(t *testing.T) {
	for status, expectedCode := range map[wire.WriteStatus]string{wire.WriteStatus_WRITE_STATUS_COMMITTED: "", wire.WriteStatus_WRITE_STATUS_STALE_EPOCH: "quota_exceeded"} {
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.OnUsage = func() (uint64, error) { return testQuotaBytes, nil }
			c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
				assert.Empty(t, write.Receipts)
				return status, nil
			}
		})
		operation := c.beginOperation(t)
		operation.request.Tenant.IsOverQuota, operation.request.Tenant.QuotaBytes = true, testQuotaBytes
		_, err := operation.Put([]byte("key"), &Upload{}, Attributes{}, Options{IdempotencyKey: []byte("repeat")})
		if expectedCode == "" {
			require.NoError(t, err)
		} else {
			require.Equal(t, expectedCode, apierror.Classify(err).Code)
		}
	}
}

func TestOutdatedQuotaFlagRefusesNoPut(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes-1)
	beginFlagged := func() *Writer {
		operation := c.beginOperation(t)
		operation.request.Tenant.IsOverQuota, operation.request.Tenant.QuotaBytes = true, testQuotaBytes
		return operation
	}
	require.NoError(t, beginFlagged().CheckQuota(Options{}))
	require.NoError(t, beginFlagged().WriteMany([]BulkWrite{{Key: []byte("a")}, {Key: []byte("b")}}))
	require.Equal(t, "quota_exceeded", apierror.Classify(beginFlagged().CheckQuota(Options{})).Code)
}
