package socket

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

func TestConnectionsThatBeginToWaitLeaveTheReservedDescriptors(t *testing.T) {
	const connectionCount, expectedFileCount = 8, 3
	var fileCount atomic.Int64
	finished := make(chan *PolledConn, connectionCount)
	poller := NewPoller(eventlooptest.StartLoop(t), nil, func(connection *PolledConn) {
		_, _ = connection.TryRead(make([]byte, 2))
		_, err := connection.Read(make([]byte, 1), time.Now().Add(50*time.Millisecond))
		if assert.ErrorIs(t, err, os.ErrDeadlineExceeded); connection.file != nil {
			fileCount.Add(1)
		}
		finished <- connection
	})
	poller.getDescriptorCount = func() int { return connectionCount + expectedFileCount*waitDescriptorCount - 1 }
	var writers []func([]byte) (int, error)
	for range connectionCount {
		writers = append(writers, addClient(t, poller).Write)
	}
	for _, write := range writers {
		_, err := write([]byte{1})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return len(finished) == connectionCount }, time.Minute, time.Millisecond)
	require.EqualValues(t, expectedFileCount, fileCount.Load())
	require.Len(t, poller.GetShortages(), 1)
	require.False(t, poller.EvictExcess(connectionCount+1))
	for range connectionCount {
		(<-finished).Close()
	}
	require.Zero(t, poller.waitingCount.Load())
	require.Zero(t, poller.grantedCount.Load())
}
