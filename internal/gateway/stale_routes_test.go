package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (c *fakeCluster) publishRoutesEpoch(t *testing.T, epoch uint64) {
	assert.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{
		BaseEpoch: epoch - 1, Epoch: epoch, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2},
		RoutesEpoch: epoch, Routes: []*wire.Route{{GroupId: testGroupID}},
	}))
}

// getStatusAfterImport answers as a group that has imported the key under the routes of importEpoch.
func getStatusAfterImport(write *wire.Write, importEpoch uint64) wire.WriteStatus {
	if write.DeadlineRoutesEpoch != 0 && write.DeadlineRoutesEpoch < importEpoch {
		return wire.WriteStatus_WRITE_STATUS_STALE_ROUTES
	}
	return wire.WriteStatus_WRITE_STATUS_COMMITTED
}

func TestClientDeadlineKeepsTheRoutesEpochOfItsIssue(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) { return getStatusAfterImport(write, 2), nil }
	})
	deleteKey := func(deadline []byte) error {
		return setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), WriteOptions{Deadline: deadline})
	}
	require.NoError(t, deleteKey(nil)) // This samples the group's time.
	beforeImport := c.gateway.IssueDeadline(1)
	c.publishRoutesEpoch(t, 2)
	require.ErrorIs(t, deleteKey(beforeImport), ErrDeadlineExpired)
	require.ErrorIs(t, deleteKey(fmt.Appendf(nil, "%x;%d=1", testGroupID, testGroupID)), ErrDeadlineExpired, "a deadline of an earlier release")
	require.NoError(t, deleteKey(c.gateway.IssueDeadline(1)))
}

func TestUnansweredWriteTakesNewRoutesAfterItsRangeReturns(t *testing.T) {
	sentEpochs := make(chan uint64, 3)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if len(sentEpochs) == cap(sentEpochs) {
				return wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED, nil
			}
			if sentEpochs <- write.DeadlineRoutesEpoch; len(sentEpochs) == 1 {
				c.publishRoutesEpoch(t, 3)
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			}
			return getStatusAfterImport(write, 3), nil
		}
	})
	c.publishRoutesEpoch(t, 2)
	require.NoError(t, setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), WriteOptions{}))
	require.Len(t, sentEpochs, 3)
	require.Equal(t, []uint64{2, 2, 3}, []uint64{<-sentEpochs, <-sentEpochs, <-sentEpochs})
}

func TestRoutesEpochIsNotSentBelowFeatureLevel2(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			assert.Zero(t, write.DeadlineRoutesEpoch)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, RoutesEpoch: 2, Routes: []*wire.Route{{GroupId: testGroupID}}}))
	require.NoError(t, setTimeout(c.beginOperation(t), time.Minute).Delete([]byte("key"), WriteOptions{}))
}
