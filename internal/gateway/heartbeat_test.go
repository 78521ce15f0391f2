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
	raiseFloor := func() uint64 {
		next := *c.gateway.Maps.Get()
		next.EpochFloor++
		next.Epoch++
		c.gateway.Maps.Publish(&next)
		return next.EpochFloor
	}
	startFloor := raiseFloor()
	require.Equal(t, startFloor, buildHeartbeat().SettledFloor)
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	laterFloor := raiseFloor()
	require.NotZero(t, buildHeartbeat().PendingWriteAgeMs)
	require.Equal(t, startFloor, buildHeartbeat().SettledFloor)
	releaseWrite()
	require.Eventually(t, func() bool { return buildHeartbeat().PendingWriteAgeMs == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, fakecluster.StorageIDs[2:], buildHeartbeat().DamagedNodeIds)
	require.Equal(t, laterFloor, buildHeartbeat().SettledFloor)
}
