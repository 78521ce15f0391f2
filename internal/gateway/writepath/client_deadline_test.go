package writepath

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestIndexGetsTheClientsDeadline(t *testing.T) {
	var keepUntilMs []int64 // of the writes that took effect
	losesReply := false
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if losesReply {
				losesReply = false
				return 0, rpc.Errorf(rpc.CodeUnknown, "the reply was lost")
			}
			if write.DeadlineGroupId != fakecluster.GroupID || write.DeadlineMs < time.Now().UnixMilli() {
				return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
			}
			keepUntilMs = append(keepUntilMs, write.KeepUntilMs)
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	deleteKey := func(deadline string) error {
		return c.beginOperation(t).Delete([]byte("key"), Options{IdempotencyKey: []byte("id"), Deadline: []byte(deadline)})
	}
	nowMs := time.Now().UnixMilli()
	formatDeadline := func(digest int, offset time.Duration) string {
		return fmt.Sprintf("%x;%d=%d", digest, fakecluster.GroupID, nowMs+offset.Milliseconds())
	}

	require.ErrorIs(t, deleteKey(string(c.service.IssueDeadline(1))), ErrDeadlineRequired, "the group's time was unknown")
	require.ErrorIs(t, deleteKey("none"), ErrDeadlineRequired)
	require.ErrorIs(t, deleteKey(formatDeadline(fakecluster.GroupID, -90*time.Second)), ErrDeadlineExpired)
	require.ErrorIs(t, deleteKey(formatDeadline(fakecluster.GroupID, time.Hour)), ErrDeadlineExpired)
	require.ErrorIs(t, deleteKey(formatDeadline(fakecluster.GroupID+1, 0)), ErrDeadlineExpired, "the routes differ")
	require.Equal(t, "deadline_invalid", apierror.Classify(deleteKey("2;2=-1")).Code)
	require.NoError(t, deleteKey(formatDeadline(fakecluster.GroupID, 20*time.Second)))
	require.NoError(t, deleteKey(string(c.service.IssueDeadline(1))))

	deleteInSingleCall := func(deadline string) error {
		options := Options{IdempotencyKey: []byte(attribute.SingleCallKeyPrefix + "id"), Deadline: []byte(deadline)}
		return c.beginOperation(t).Delete([]byte("key"), options)
	}
	formatRepetition := func(age time.Duration) string {
		return formatDeadline(fakecluster.GroupID, -age) + attribute.RepeatedCallSuffix
	}
	require.NoError(t, deleteKey(formatRepetition(90*time.Second)))
	require.ErrorIs(t, deleteKey(formatRepetition(220*time.Second)), ErrDeadlineExpired)
	require.ErrorIs(t, deleteInSingleCall(formatRepetition(90*time.Second)), ErrDeadlineExpired, "its result is kept for only 89 s")
	require.NoError(t, deleteInSingleCall(formatRepetition(0)))

	c.Mutex.Lock()
	losesReply = true
	applied := keepUntilMs
	c.Mutex.Unlock()
	require.Len(t, applied, 4)
	require.Equal(t, nowMs+20_000+219_000, applied[0])
	require.Equal(t, []int64{nowMs - 90_000 + 219_000, nowMs + 89_000}, applied[2:])
	require.Equal(t, apierror.KindOutcomeUnknown, apierror.Classify(deleteKey(formatDeadline(fakecluster.GroupID, -90*time.Second))).Kind)
}

func TestRouteDigestChangesOnlyWithTheTenantsRoutes(t *testing.T) {
	var cache tenantRouteCache
	newRoute := func(tenantID uint64, key string, groupID uint32) *wire.Route {
		return &wire.Route{Start: wire.AppendIndexKey(nil, tenantID, []byte(key)), GroupId: groupID}
	}
	findRoutes := func(routes ...*wire.Route) tenantRoutes {
		return cache.findRoutes(&clustermap.Map{Routes: append([]*wire.Route{{GroupId: 2}}, routes...)}, 5)
	}
	divided := findRoutes(newRoute(5, "m", 3))
	require.Equal(t, []uint32{2, 3}, divided.groupIDs)
	require.Equal(t, divided, findRoutes(newRoute(4, "a", 4), newRoute(5, "", 2), newRoute(5, "m", 3), newRoute(6, "a", 4)))
	digests := map[uint64]bool{}
	for _, routes := range []tenantRoutes{
		divided, findRoutes(), findRoutes(newRoute(5, "", 3)), findRoutes(newRoute(5, "n", 3)), findRoutes(newRoute(5, "m", 4)),
		findRoutes(newRoute(4, "a", 4), newRoute(5, "m", 3)),
	} {
		require.NotContains(t, digests, routes.digest)
		digests[routes.digest] = true
	}
}

func TestRoutesEpochOfADeadline(t *testing.T) {
	for text, expected := range map[string]uint64{"1f;issued=7,1800000000;2=900": 7, "1f;2=900": 0} {
		require.Equal(t, expected, parseRoutesEpoch([]byte(text)), text)
	}
}
