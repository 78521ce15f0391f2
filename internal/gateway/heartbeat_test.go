package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestHeartbeatShowsAThirdWriteUntilItsFailureIsReported(t *testing.T) {
	released := make(chan struct{})
	releaseWrite := sync.OnceFunc(func() { close(released) })
	defer releaseWrite()
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BrokenNodes = map[uint32]bool{fakecluster.StorageIDs[2]: true}
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.BeforeStore = func(nodeID uint32) {
			if nodeID == fakecluster.StorageIDs[2] {
				<-released
			}
		}
	})
	buildHeartbeat := func() *wire.HeartbeatRequest {
		request := &wire.HeartbeatRequest{}
		c.gateway.ReportDamage(request)
		return request
	}
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	require.NotZero(t, buildHeartbeat().PendingWriteAgeMs)
	releaseWrite()
	require.Eventually(t, func() bool { return buildHeartbeat().PendingWriteAgeMs == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, fakecluster.StorageIDs[2:], buildHeartbeat().DamagedNodeIds)
}
