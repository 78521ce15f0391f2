package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

func (c *fakeCluster) newEarlyPut(tenant clustermap.Account) *EarlyPut {
	return c.gateway.NewEarlyPut(tenant, []byte("key"), NewUpload([]byte("value")), Attributes{}, WriteOptions{}, time.Now(), time.Now())
}

func TestEarlyPutWaitsOnlyToRetry(t *testing.T) {
	for firstStatus, shouldWait := range map[wire.WriteStatus]bool{wire.WriteStatus_WRITE_STATUS_COMMITTED: false, wire.WriteStatus_WRITE_STATUS_NOT_OWNED: true} {
		status := firstStatus
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.onWrite = func(*wire.Write) (wire.WriteStatus, error) {
				defer func() { status = wire.WriteStatus_WRITE_STATUS_COMMITTED }()
				return status, nil
			}
		})
		require.NoError(t, c.gateway.leaders.fetchGroupTime(testGroupID, time.Now().Add(time.Minute)))
		hasWaited, finished := false, make(chan []*Prefetch, 1)
		prefetch := &Prefetch{BeforeWaiting: func() { hasWaited = true }}
		c.gateway.StartPut(c.newEarlyPut(clustermap.Account{ID: 1}), prefetch, func(prefetches []*Prefetch) { finished <- prefetches })
		require.Same(t, prefetch, (<-finished)[0])
		result, err := prefetch.Put.Finish()
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Version)
		require.Equal(t, shouldWait, hasWaited)
		require.Zero(t, c.gateway.admission.requestCount.Load())
	}
}

func TestPutThatIsRefusedOrNeedsTheGroupTimeIsNotEarly(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.Nil(t, c.newEarlyPut(clustermap.Account{ID: 1}))
	require.NoError(t, c.gateway.leaders.fetchGroupTime(testGroupID, time.Now().Add(time.Minute)))
	require.Nil(t, c.newEarlyPut(clustermap.Account{ID: 1, IsOverQuota: true}))
	require.Zero(t, c.gateway.admission.requestCount.Load())
}

func TestStoreRoundWithSilentMembersEnds(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.gateway.leaders.fetchGroupTime(testGroupID, time.Now().Add(time.Minute)))
	c.mutex.Lock() // blocks every storage node
	defer c.mutex.Unlock()
	err := c.putValue(t, "value", failingTimeout)
	require.Equal(t, http.StatusServiceUnavailable, Classify(err).Status)
	require.ErrorContains(t, err, errTooFewAnswers.Error())
}
