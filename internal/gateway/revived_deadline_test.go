package gateway

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOldDeadlineEndsOnceRoutesHaveChanged(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if write.DeadlineGroupId != testGroupID {
				return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
			}
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	deleteKey := func(deadline []byte) error {
		return c.beginOperation(t).Delete([]byte("key"), WriteOptions{IdempotencyKey: []byte("id"), Deadline: deadline})
	}
	require.NoError(t, deleteKey(nil)) // This samples the group's time.
	recent := c.gateway.IssueDeadline(1)
	// The group's elapsed time has stood still since this one was issued.
	old := regexp.MustCompile(`,\d+`).ReplaceAll(recent, fmt.Appendf(nil, ",%d", time.Now().Add(-279*time.Second).Unix()))
	require.NoError(t, deleteKey(old))

	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, RoutesEpoch: 2, Routes: []*wire.Route{{GroupId: testGroupID}}}))
	require.ErrorIs(t, deleteKey(old), ErrDeadlineExpired)
	require.NoError(t, deleteKey(recent))
}
