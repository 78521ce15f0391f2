package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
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
		fake.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			c.head = (&wire.Head{Version: 1, Hash: write.Hash, Size: write.Size}).CloneVT()
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
		fake.onLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CachedHashPrefixes[0] != wire.GetHashPrefix(c.head.Hash) {
				c.lackingCount++
			}
			return c.head, nil
		}
	})
	return c
}

func (c *smallValueCluster) setValue(value, leaderValue string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.head, c.leaderValue = newHead(1, value), []byte(leaderValue)
	for _, bodies := range c.bodies {
		bodies[body.Sum([]byte(value))] = []byte(value)
	}
}

// requireGet also requires whether the gateway lacked the value, and whether it asked a storage node.
func (c *smallValueCluster) requireGet(t *testing.T, tenantID uint64, expected string, isLacking, isFetched bool) {
	t.Helper()
	operation := c.beginOperation(t)
	operation.tenant.ID = tenantID
	_, value, err := operation.Get([]byte("key"), SelectWholeValue)
	require.NoError(t, err)
	require.Equal(t, expected, string(value.Data))
	require.Equal(t, isFetched, len(operation.loaded) > 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(t, isLacking, c.lackingCount > 0)
	c.lackingCount = 0
}

func (c *smallValueCluster) requireOffers(t *testing.T, expected ...string) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(t, expected, c.offeredValues)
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
	c.mutex.Lock()
	c.lackingCount = 0
	c.mutex.Unlock()
	c.requireGet(t, 1, "value", false, false)
}

func TestOnlyASmallPutIsOffered(t *testing.T) {
	c := startSmallValueCluster(t)
	value := strings.Repeat("v", wire.MaxCachedValueSize)
	require.NoError(t, c.putValue(t, value, time.Minute))
	c.requireGet(t, 1, value, false, false)
	require.NoError(t, c.putValue(t, value+"v", time.Minute))
	c.requireOffers(t, value)
}
