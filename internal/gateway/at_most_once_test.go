package gateway

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// pausedInput ages by answerTimeout once isPaused is set, as after a pause of the process.
type pausedInput struct {
	fixedArrival
	isPaused atomic.Bool
}

func (i *pausedInput) GetArrivalTime() time.Time {
	if i.isPaused.Load() {
		return time.Now().Add(-answerTimeout)
	}
	return time.Now()
}

func TestWriteSendsNoAttemptAfterAPause(t *testing.T) {
	var input pausedInput
	var writeCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.beforeStore = func(uint32) { input.isPaused.Store(true) }
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) {
			writeCount.Add(1)
			if !input.isPaused.Swap(true) {
				return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, nil
			}
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	operation := c.beginOperation(t)
	operation.input = &input
	deleteErr := operation.Delete([]byte("key"), WriteOptions{})
	input.isPaused.Store(false)
	_, putErr := operation.Put([]byte("key"), operation.NewUpload([]byte("value")), Attributes{}, WriteOptions{})
	require.EqualValues(t, 1, writeCount.Load())
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(deleteErr).Status)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(putErr).Status)
}

func TestRefreshLetsADeadlineCoverAnUnusedGroup(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.Eventually(t, func() bool {
		c.gateway.index.RefreshClocks()
		deadline, err := c.gateway.parseClientDeadline(c.gateway.IssueDeadline(1), wire.AppendIndexKey(nil, 1, nil))
		return err == nil && deadline.groupID == testGroupID
	}, time.Minute, time.Millisecond)
}

func TestResultOutlastsTheDeadlineOfARepeatedCall(t *testing.T) {
	var retentionMs atomic.Uint32
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			retentionMs.Store(write.RetentionMs)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	deadline := fmt.Appendf(nil, "%x;%d=%d", testGroupID, testGroupID, time.Now().UnixMilli())
	// Each call retries for 50 s and ends with an attempt of 15 s. The second starts 60 s later, and its deadline lasts 89 s.
	for key, expectedSeconds := range map[string]uint32{"id": 2*(50+15) + 60 + 89, attribute.SingleCallKeyPrefix + "id": 89} {
		require.NoError(t, c.beginOperation(t).Delete([]byte("key"), WriteOptions{IdempotencyKey: []byte(key), Deadline: deadline}))
		require.Equal(t, expectedSeconds*1000, retentionMs.Load(), key)
	}
}

func TestResultOutlastsTheRetriesOfAnSDK(t *testing.T) {
	var retentionMs atomic.Uint32
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			retentionMs.Store(write.RetentionMs)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.NoError(t, c.beginOperation(t).Delete([]byte("key"), WriteOptions{IdempotencyKey: []byte("id"), Attempt: AttemptFirst}))
	require.GreaterOrEqual(t, retentionMs.Load(), uint32(150_000), "two timeouts of 60 s, and the last attempt")
}

func TestCopyStoresItsAbsentSource(t *testing.T) {
	var source *wire.Head
	var isAbsenceStored bool
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return source, nil }
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			source = newHead(1, "value")
			switch isAbsenceStored = isAbsenceStored || write.IsCopy && len(write.Hash) == 0; {
			case isAbsenceStored && write.IsCopy:
				return wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT, nil
			case len(write.Receipts) == 0:
				return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, nil
			}
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	for range 2 {
		_, err := c.beginOperation(t).Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, WriteOptions{IdempotencyKey: []byte("id")})
		require.ErrorIs(t, err, apierror.ErrNotFound)
	}
}
