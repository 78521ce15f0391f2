package writepath

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// pausedInput ages by AnswerTimeout once isPaused is set, as after a pause of the process.
type pausedInput struct {
	fakecluster.FixedArrival
	isPaused atomic.Bool
}

func (i *pausedInput) GetArrivalTime() time.Time {
	if i.isPaused.Load() {
		return time.Now().Add(-limits.AnswerTimeout)
	}
	return time.Now()
}

func TestWriteSendsNoAttemptAfterAPause(t *testing.T) {
	var input pausedInput
	var writeCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BeforeStore = func(uint32) { input.isPaused.Store(true) }
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			writeCount.Add(1)
			if !input.isPaused.Swap(true) {
				return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, nil
			}
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	operation := c.beginOperation(t)
	operation.request.Input = &input
	deleteErr := operation.Delete([]byte("key"), Options{})
	input.isPaused.Store(false)
	_, putErr := operation.Put([]byte("key"), operation.NewUpload([]byte("value")), Attributes{}, Options{})
	require.EqualValues(t, 1, writeCount.Load())
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(deleteErr).Kind)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(putErr).Kind)
}

func TestRefreshLetsADeadlineCoverAnUnusedGroup(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.Eventually(t, func() bool {
		c.service.index.RefreshClocks()
		deadline, err := c.service.parseClientDeadline(c.service.IssueDeadline(1), wire.AppendIndexKey(nil, 1, nil))
		return err == nil && deadline.groupID == fakecluster.GroupID
	}, time.Minute, time.Millisecond)
}

func TestResultOutlastsTheDeadlineOfARepeatedCall(t *testing.T) {
	var retentionMs atomic.Uint32
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			retentionMs.Store(write.RetentionMs)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	deadline := fmt.Appendf(nil, "%x;%d=%d", fakecluster.GroupID, fakecluster.GroupID, time.Now().UnixMilli())
	// Each call retries for 50 s and ends with an attempt of 15 s. The second starts 60 s later, and its deadline lasts 89 s.
	for key, expectedSeconds := range map[string]uint32{"id": 2*(50+15) + 60 + 89, attribute.SingleCallKeyPrefix + "id": 89} {
		require.NoError(t, c.beginOperation(t).Delete([]byte("key"), Options{IdempotencyKey: []byte(key), Deadline: deadline}))
		require.Equal(t, expectedSeconds*1000, retentionMs.Load(), key)
	}
}

func TestResultOutlastsTheRetriesOfAnSDK(t *testing.T) {
	var retentionMs atomic.Uint32
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			retentionMs.Store(write.RetentionMs)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.NoError(t, c.beginOperation(t).Delete([]byte("key"), Options{IdempotencyKey: []byte("id"), Attempt: AttemptFirst}))
	require.GreaterOrEqual(t, retentionMs.Load(), uint32(150_000), "two timeouts of 60 s, and the last attempt")
}

// deleteDuringMove loses the reply to the first attempt and moves the key. The previous group answers cancellationStatus.
func deleteDuringMove(t *testing.T, cancellationStatus wire.WriteStatus, timeout time.Duration) (executedCount int64, err error) {
	const nextGroupID = fakecluster.GroupID + 1
	var executed atomic.Int64
	var firstDeadlineMs int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			switch {
			case firstDeadlineMs == 0:
				firstDeadlineMs = write.DeadlineMs
				assert.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{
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
	err = setTimeout(c.beginOperation(t), timeout).Delete([]byte("key"), Options{})
	return executed.Load(), err
}

func TestUnansweredWriteFollowsItsRangeOnlyAfterACancellation(t *testing.T) {
	executedCount, err := deleteDuringMove(t, wire.WriteStatus_WRITE_STATUS_CANCELED, time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, 1, executedCount)

	executedCount, err = deleteDuringMove(t, wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, time.Second)
	require.Contains(t, []apierror.Kind{apierror.KindUnavailable, apierror.KindOutcomeUnknown}, apierror.Classify(err).Kind)
	require.Zero(t, executedCount)
}

func TestUnansweredReadOfAResultLeavesTheOutcomeKnown(t *testing.T) {
	var attemptCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			if attemptCount.Add(1) == 1 {
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			}
			return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
		}
	})
	options := Options{Deadline: fmt.Appendf(nil, "%x;%d=1", fakecluster.GroupID+1, fakecluster.GroupID+1)}
	err := setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), options)
	require.Equal(t, apierror.KindConflict, apierror.Classify(err).Kind)
}

func (c *fakeCluster) publishRoutesEpoch(t *testing.T, epoch uint64) {
	assert.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{
		BaseEpoch: epoch - 1, Epoch: epoch, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2},
		RoutesEpoch: epoch, Routes: []*wire.Route{{GroupId: fakecluster.GroupID}},
	}))
}

// getStatusAfterImport answers as a group that has imported the key under the routes of importEpoch.
func getStatusAfterImport(write *wire.Write, importEpoch uint64) wire.WriteStatus {
	if write.DeadlineRoutesEpoch != 0 && write.DeadlineRoutesEpoch < importEpoch {
		return wire.WriteStatus_WRITE_STATUS_STALE_ROUTES
	}
	return wire.WriteStatus_WRITE_STATUS_COMMITTED
}

func TestClientDeadlineKeepsTheRoutesEpochOfItsIssue(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) { return getStatusAfterImport(write, 2), nil }
	})
	deleteKey := func(deadline []byte) error {
		return setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), Options{Deadline: deadline})
	}
	require.NoError(t, deleteKey(nil)) // This samples the group's time.
	beforeImport := c.service.IssueDeadline(1)
	c.publishRoutesEpoch(t, 2)
	require.ErrorIs(t, deleteKey(beforeImport), ErrDeadlineExpired)
	require.ErrorIs(t, deleteKey(fmt.Appendf(nil, "%x;%d=1", fakecluster.GroupID, fakecluster.GroupID)), ErrDeadlineExpired, "a deadline of an earlier release")
	require.NoError(t, deleteKey(c.service.IssueDeadline(1)))
}

func TestUnansweredWriteTakesNewRoutesAfterItsRangeReturns(t *testing.T) {
	sentEpochs := make(chan uint64, 3)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if len(sentEpochs) == cap(sentEpochs) {
				return wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED, nil
			}
			if sentEpochs <- write.DeadlineRoutesEpoch; len(sentEpochs) == 1 {
				c.publishRoutesEpoch(t, 3)
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			}
			return getStatusAfterImport(write, 3), nil
		}
	})
	c.publishRoutesEpoch(t, 2)
	require.NoError(t, setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), Options{}))
	require.Len(t, sentEpochs, 3)
	require.Equal(t, []uint64{2, 2, 3}, []uint64{<-sentEpochs, <-sentEpochs, <-sentEpochs})
}
