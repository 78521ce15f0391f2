package readpath

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

// smallValueCluster has one head for all keys.
type smallValueCluster struct {
	*fakeCluster
	head *wire.Head
	// lackingCount counts the lookups that did not name the head's value as cached.
	lackingCount int
}

func startSmallValueCluster(t *testing.T) *smallValueCluster {
	c := &smallValueCluster{}
	c.fakeCluster = startFakeCluster(t, func(fake *fakeCluster) {
		fake.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			c.head = (&wire.Head{Version: 1, Hash: write.Hash, Size: write.Size}).CloneVT()
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
		fake.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CachedHashPrefixes[0] != wire.GetHashPrefix(c.head.Hash) {
				c.lackingCount++
			}
			return c.head, nil
		}
	})
	return c
}

func (c *smallValueCluster) setValue(value, leaderValue string) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.head, c.LeaderValue = fakecluster.NewHead(1, value), []byte(leaderValue)
	for _, bodies := range c.Bodies {
		bodies[body.Sum([]byte(value))] = []byte(value)
	}
}

// requireGet also requires whether the gateway lacked the value, and whether it asked a storage node.
func (c *smallValueCluster) requireGet(t *testing.T, tenantID uint64, expected string, isLacking, isFetched bool) {
	t.Helper()
	operation := c.beginOperation(t)
	operation.request.Tenant.ID = tenantID
	result := operation.GetAndWait(GetRequest{Key: []byte("key")})
	require.NoError(t, result.Err)
	require.Equal(t, expected, string(result.Value.Data))
	require.Equal(t, isFetched, len(operation.loaded) > 0)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Equal(t, isLacking, c.lackingCount > 0)
	c.lackingCount = 0
}

func (c *smallValueCluster) requireOffers(t *testing.T, expected ...string) {
	t.Helper()
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Equal(t, expected, c.OfferedValues)
}

func TestLeadersValueIsRequestedOncePerTenantAndHash(t *testing.T) {
	c := startSmallValueCluster(t)
	c.setValue("first", "first")
	c.requireGet(t, 1, "first", true, false)
	c.requireGet(t, 1, "first", false, false)
	c.requireGet(t, 2, "first", true, false)
	c.setValue("second", "second")
	c.requireGet(t, 1, "second", true, false)
	c.requireOffers(t)
}

func TestDamagedOrAbsentLeaderValueIsFetchedAndOffered(t *testing.T) {
	for _, leaderValue := range []string{"valuE", "valu", ""} {
		c := startSmallValueCluster(t)
		c.setValue("value", leaderValue)
		c.requireGet(t, 1, "value", true, true)
		c.requireGet(t, 1, "value", false, false)
		c.requireOffers(t, "value")
	}
}

func TestBulkGetUsesAndFillsTheSameCaches(t *testing.T) {
	c := startSmallValueCluster(t)
	c.setValue("value", "value")
	operation := c.beginOperation(t)
	items, err := operation.GetMany([][]byte{[]byte("other"), []byte("key")}, body.MaxSize, 0)
	require.NoError(t, err)
	require.Equal(t, "valuevalue", string(items[0].Value)+string(items[1].Value))
	require.Empty(t, operation.loaded)
	c.Mutex.Lock()
	c.lackingCount = 0
	c.Mutex.Unlock()
	c.requireGet(t, 1, "value", false, false)
}

func TestGetLeavesASharedFetchAtItsOwnDeadline(t *testing.T) {
	head := fakecluster.NewHead(1, "value")
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return head, nil }
	})
	loaded, _ := c.service.loads.join(bodycache.NewKey(c.beginOperation(t).getCacheHash(head), int(head.Size)))

	early := c.beginOperation(t)
	early.request.SetArrivalTime(time.Now().Add(100*time.Millisecond - limits.AnswerTimeout))
	_, err := early.readByHash(head)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind)
	early.ReleaseBodies()

	// The fetch still serves the gets that have time left.
	c.service.loads.finish(loaded, storageclient.FetchResult{Data: []byte("value")})
	result := c.beginOperation(t).GetAndWait(GetRequest{Key: []byte("key")})
	require.NoError(t, result.Err)
	require.Equal(t, "value", string(result.Value.Data))
}

func TestCacheAndFetchesAreSharedOnlyWithinATenant(t *testing.T) {
	for _, size := range []int{10, 100 << 10} {
		value := strings.Repeat("v", size)
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.Bodies[4][body.Sum([]byte(value))] = []byte(value)
			c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, value), nil }
		})
		for _, step := range []struct{ tenantID, expectedFetchCount int }{{1, 1}, {1, 1}, {2, 2}, {2, 2}} {
			operation := c.beginOperation(t)
			operation.request.Tenant.ID = uint64(step.tenantID)
			items, err := operation.GetMany(slices.Repeat([][]byte{[]byte("key")}, 16), body.MaxSize, 0)
			require.NoError(t, err)
			require.Equal(t, value, string(items[15].Value))
			c.Mutex.Lock()
			fetchCount := c.FetchCount
			c.Mutex.Unlock()
			require.Equal(t, step.expectedFetchCount, fetchCount, "size=%d step=%v", size, step)
		}
	}
}
