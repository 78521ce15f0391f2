package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestHeartbeatShowsAThirdWriteUntilItsFailureIsReported(t *testing.T) {
	released := make(chan struct{})
	releaseWrite := sync.OnceFunc(func() { close(released) })
	defer releaseWrite()
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.brokenNodes = map[uint32]bool{storageIDs[2]: true}
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.beforeStore = func(nodeID uint32) {
			if nodeID == storageIDs[2] {
				<-released
			}
		}
	})
	buildHeartbeat := func() *wire.HeartbeatRequest {
		request := &wire.HeartbeatRequest{}
		c.gateway.ReportDamage(request)
		return request
	}
	require.NoError(t, c.putValue(t, "value", answerTimeout))
	require.NotZero(t, buildHeartbeat().PendingWriteAgeMs)
	releaseWrite()
	require.Eventually(t, func() bool { return buildHeartbeat().PendingWriteAgeMs == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, storageIDs[2:], buildHeartbeat().DamagedNodeIds)
}
