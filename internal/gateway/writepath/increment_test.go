package writepath

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

func TestIncrementsAndAtomicWritesNeedFeatureLevel3(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	_, err := c.beginOperation(t).Increment([]byte("key"), 1, 0, Options{})
	require.Equal(t, "feature_level_too_low", apierror.Classify(err).Code)
	_, _, err = c.beginOperation(t).WriteAtomically(nil, []BulkWrite{{Key: []byte("key")}}, Options{})
	require.Equal(t, "feature_level_too_low", apierror.Classify(err).Code)
}

// queueIncrement takes the first byte of the request id.
func (c *fakeCluster) queueIncrement(t *testing.T, id byte, delta int64, conflictCount int) (*queuedIncrement, *incrementQueue) {
	request, pending := c.beginOperation(t).request, newPendingWrite()
	pending.randomID[0], pending.Identity.RequestId = id, pending.randomID[:]
	pending.increment = &pendingIncrement{delta: delta, conflictCount: conflictCount}
	queued := &queuedIncrement{pending: pending, request: request, task: request.Task}
	queue := c.service.increments.joinQueue(queued)
	queued.state.Store(stateWaiting)
	return queued, queue
}

func TestBatchHasOnlyTheIncrementsThatOneCommandCanApply(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	const start = math.MaxInt64 - 10
	first, queue := c.queueIncrement(t, 1, 6, 0)
	rejected, _ := c.queueIncrement(t, 2, 11, 0)
	repeated, _ := c.queueIncrement(t, 1, 1, 0)
	afterFirst, _ := c.queueIncrement(t, 3, 5, 0)
	afterRead, _ := c.queueIncrement(t, 4, 11, 0)
	abandoned, _ := c.queueIncrement(t, 5, 1, 0)
	abandoned.state.Store(stateAbandoned)
	expired, _ := c.queueIncrement(t, 6, 1, 0)
	expired.request.Deadline = expired.request.StartedAt
	_, otherQueue := c.queueIncrement(t, 7, 1, 1)
	last, _ := c.queueIncrement(t, 8, -2, 0)

	require.NotSame(t, queue, otherQueue)
	require.Equal(t, []*queuedIncrement{first, last}, queue.takeBatch(startValue{value: start, readerCount: 4}))
	require.Equal(t, []int64{start + 6, start + 4}, []int64{first.value, last.value})
	require.True(t, rejected.pending.mutation.GetRejectedIncrement().GetIsOverflow())
	require.Equal(t, "request_expired", apierror.Classify(expired.err).Code)
	require.Equal(t, []*queuedIncrement{repeated, afterFirst, afterRead}, queue.waiting)
	queue.appointCombiner()
	require.Equal(t, stateCombining, repeated.state.Load())
}
