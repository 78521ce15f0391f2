package gateway

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// deleteDuringMove loses the reply to the first attempt and moves the key. The previous group answers cancellationStatus.
func deleteDuringMove(t *testing.T, cancellationStatus wire.WriteStatus, timeout time.Duration) (executedCount int64, err error) {
	const nextGroupID = testGroupID + 1
	var executed atomic.Int64
	var firstDeadlineMs int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			switch {
			case firstDeadlineMs == 0:
				firstDeadlineMs = write.DeadlineMs
				assert.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{
					BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}, RoutesEpoch: 2,
					Groups: []*wire.Group{{Id: nextGroupID, ReplicaIds: []uint64{1, 2, 3}}}, Routes: []*wire.Route{{GroupId: nextGroupID}},
				}))
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			case write.CanceledDeadlineMs == firstDeadlineMs:
				return cancellationStatus, nil
			case write.DeadlineGroupId != nextGroupID:
				return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
			}
			executed.Add(1)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	err = setTimeout(c.beginOperation(t), timeout).Delete([]byte("key"), WriteOptions{})
	return executed.Load(), err
}

func TestUnansweredWriteFollowsItsRangeOnlyAfterACancellation(t *testing.T) {
	executedCount, err := deleteDuringMove(t, wire.WriteStatus_WRITE_STATUS_CANCELED, time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, 1, executedCount)

	executedCount, err = deleteDuringMove(t, wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, time.Second)
	require.GreaterOrEqual(t, apierror.Classify(err).Status, http.StatusServiceUnavailable)
	require.Zero(t, executedCount)
}

func TestUnansweredReadOfAResultLeavesTheOutcomeKnown(t *testing.T) {
	var attemptCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) {
			if attemptCount.Add(1) == 1 {
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			}
			return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
		}
	})
	options := WriteOptions{Deadline: fmt.Appendf(nil, "%x;%d=1", testGroupID+1, testGroupID+1)}
	err := setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), options)
	require.Equal(t, http.StatusConflict, apierror.Classify(err).Status)
}
