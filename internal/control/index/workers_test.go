package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
)

func TestThrottledPoolRefusesJobsAsBusyUntilItsQueueHasCapacity(t *testing.T) {
	pool := newWorkerPool(consensus.SystemRuntime{}, "scan", 1, true)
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
