package index

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
)

type manualClockRuntime struct {
	consensus.SystemRuntime
	elapsed atomic.Int64
}

func (r *manualClockRuntime) Now() time.Time { return time.Unix(0, r.elapsed.Load()) }

func TestThrottledPoolRefusesAJobThatHasWaitedTooLong(t *testing.T) {
	runtime := &manualClockRuntime{}
	pool := newWorkerPool(runtime, "scan", 1, true)
	defer pool.close()
	started, released, outcomes := make(chan struct{}), make(chan struct{}), make(chan error, 2)
	pool.submit(job{run: func() { close(started); <-released }})
	<-started
	for range cap(outcomes) {
		pool.submit(job{run: func() { outcomes <- nil }, fail: func(err error) { outcomes <- err }})
		runtime.elapsed.Add(int64(maxThrottledWait * 2 / 3))
	}
	close(released)
	require.Equal(t, rpc.CodeBusy, rpc.Classify(<-outcomes).Code)
	require.NoError(t, <-outcomes)
}

func TestThrottledPoolRefusesJobsAsBusyUntilItsQueueHasCapacity(t *testing.T) {
	pool := newWorkerPool(&manualClockRuntime{}, "scan", 1, true)
	defer pool.close()
	started, released := make(chan struct{}), make(chan struct{})
	pool.submit(job{run: func() { close(started); <-released }})
	<-started

	outcomes := make(chan error, maxQueuedJobsPerThrottledWorker+1)
	for range cap(outcomes) {
		pool.submit(job{run: func() { outcomes <- nil }, fail: func(err error) { outcomes <- err }})
	}
	refusal := pool.checkCapacity()
	close(released)
	require.Equal(t, rpc.CodeBusy, rpc.Classify(refusal).Code)
	require.Equal(t, refusal, <-outcomes)
	for range maxQueuedJobsPerThrottledWorker {
		require.NoError(t, <-outcomes)
	}
	require.NoError(t, pool.checkCapacity())
}
