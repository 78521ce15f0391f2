package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

func TestReadsOfAFilledSocketLetTheLoopPoll(t *testing.T) {
	loop, hasPolled := eventlooptest.StartLoop(t), make(chan bool, 1)
	poller := NewPoller(loop, nil, func(connection *PolledConn) {
		defer connection.Close()
		polledAt := loop.GetPolledAt()
		for range maxReadsPerJob {
			_, _ = connection.Read(make([]byte, 1), time.Now().Add(time.Minute))
		}
		hasPolled <- loop.GetPolledAt() > polledAt
	})
	_, err := addClient(t, poller).Write(make([]byte, maxReadsPerJob))
	require.NoError(t, err)
	require.True(t, <-hasPolled)
}
