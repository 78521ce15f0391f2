package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestBatchAtItsDeadlineStillWaitsForTheLeader(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "no head")
		}
	})
	c.Mutex.Lock() // keeps every node from answering
	defer c.Mutex.Unlock()
	startedAt := time.Now()
	_, err := c.gateway.index.LookUp(c.Base.Loop.AdoptGoroutine(), &indexclient.Lookup{}, startedAt)
	require.Error(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), 500*time.Millisecond)
}

func TestCongestedLeaderGetsFewerRounds(t *testing.T) {
	const lookupCount, lookupInterval = 1000, 2 * time.Millisecond
	roundCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			roundCount++
			time.Sleep(6 * lookupInterval)
			return fakecluster.NewHead(1, "value"), nil
		}
	})
	var pending sync.WaitGroup
	for range lookupCount {
		c.Base.Loop.Pacing.CountRequests(1000)
		lookup := &indexclient.Lookup{IndexKey: []byte("key")}
		pending.Add(1)
		c.gateway.index.StartLookup(lookup, time.Now().Add(time.Minute), eventloop.WorkFunc(func(*eventloop.Task) {
			defer pending.Done()
			_, err := lookup.TakeResult()
			assert.NoError(t, err)
		}))
		time.Sleep(lookupInterval)
	}
	pending.Wait()
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Less(t, roundCount, lookupCount*3/4)
}

// The two calls have a minimum timeout each, which together exceed the time that AnswerTimeout leaves.
func TestUnconfirmedLookupStartsNoBarrierAfterItsDeadline(t *testing.T) {
	var requestCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.Terms[2], c.Terms[3] = 2, 2
		c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			requestCount.Add(int64(len(request.Keys)))
			return fakecluster.NewHead(1, "value"), nil
		}
	})
	_, _ = c.gateway.index.LookUp(c.Base.Loop.AdoptGoroutine(), &indexclient.Lookup{IndexKey: wire.AppendIndexKey(nil, 1, []byte("key"))}, time.Now())
	require.LessOrEqual(t, requestCount.Load(), int64(1))
}

func TestLookupNamesThePositionOfTheLastWrite(t *testing.T) {
	position := &wire.CommitPosition{Term: 1, Index: 7}
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.CommitPosition = position
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			return &wire.Head{Version: request.Witnessed.GetIndex()}, nil
		}
	})
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	for _, needsBarrier := range []bool{false, true} {
		operation, head := c.beginOperation(t), &wire.Head{}
		encoded, err := c.gateway.index.LookUp(operation.Task, &indexclient.Lookup{IndexKey: []byte("key"), NeedsBarrier: needsBarrier}, operation.Deadline)
		require.NoError(t, err)
		require.NoError(t, head.UnmarshalVT(encoded))
		require.Equal(t, position.Index, head.Version)
	}
}

func TestGatewayThatIsNotReadyReportsItsClockToEveryReplica(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	require.Eventually(t, func() (isReported bool) {
		c.RunLocked(func() { isReported = slices.Min(c.ClockReportCounts[fakecluster.ControlIDs[0]:]) > 0 })
		return isReported
	}, time.Minute, time.Millisecond)
	require.Error(t, c.gateway.CheckReadiness())
}
