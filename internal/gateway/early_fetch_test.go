package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// startClusterWithValue stores value on every storage node as the value of every key, and then calls configure.
func startClusterWithValue(t *testing.T, value string, configure func(*fakeCluster)) *fakeCluster {
	t.Helper()
	return startFakeCluster(t, func(c *fakeCluster) {
		for _, nodeID := range storageIDs {
			c.bodies[nodeID][body.Sum([]byte(value))] = []byte(value)
		}
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, value), nil }
		configure(c)
	})
}

// prefetchKey runs a prefetch as the dispatcher does, and reports whether it had an early fetch.
func (c *fakeCluster) prefetchKey(t *testing.T, needsValue bool) (prefetch *Prefetch, isFetched bool) {
	t.Helper()
	prefetch = &Prefetch{NeedsValue: needsValue}
	require.True(t, c.gateway.PreparePrefetch(prefetch, 1, []byte("key"), time.Now()))
	finished := make(chan []*Prefetch, 2)
	c.gateway.SendPrefetches([]*Prefetch{prefetch}, func(batch []*Prefetch) { finished <- batch })
	if len(c.gateway.StartEarlyFetches(<-finished)) == 1 {
		return prefetch, false
	}
	require.Equal(t, []*Prefetch{prefetch}, c.gateway.StartEarlyFetches(<-finished))
	return prefetch, true
}

func (c *fakeCluster) getWithPrefetch(t *testing.T, prefetch *Prefetch) (value string, hasWaited bool, err error) {
	t.Helper()
	prefetch.BeforeWaiting = func() { hasWaited = true }
	operation := c.beginOperation(t)
	operation.UsePrefetch(prefetch)
	_, data, err := operation.Get([]byte("key"), nil)
	return string(data), hasWaited, err
}

func TestHandlerDoesNotWaitAfterAnEarlyFetch(t *testing.T) {
	c := startClusterWithValue(t, "value", func(*fakeCluster) {})
	prefetch, isFetched := c.prefetchKey(t, true)
	require.True(t, isFetched)
	require.Eventually(t, func() bool { return len(prefetch.fetch.results) == 1 }, time.Minute, time.Millisecond)

	value, hasWaited, err := c.getWithPrefetch(t, prefetch)
	require.NoError(t, err)
	require.Equal(t, "value", value)
	require.False(t, hasWaited)
	require.Equal(t, 1, prefetch.fetch.startedCount)
}

func TestHandlerContinuesAFailedEarlyFetch(t *testing.T) {
	const firstSource = 4 // in the gateway's domain
	hash := body.Sum([]byte("value"))
	for name, configure := range map[string]func(*fakeCluster){
		"silent node":  func(c *fakeCluster) { c.silentNodes = map[uint32]bool{firstSource: true} },
		"absent copy":  func(c *fakeCluster) { delete(c.bodies[firstSource], hash) },
		"corrupt copy": func(c *fakeCluster) { c.bodies[firstSource][hash] = []byte("vaLue") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithValue(t, "value", configure)
			prefetch, isFetched := c.prefetchKey(t, true)
			require.True(t, isFetched)

			value, _, err := c.getWithPrefetch(t, prefetch)
			require.NoError(t, err)
			require.Equal(t, "value", value)
			require.Greater(t, prefetch.fetch.startedCount, 1)
		})
	}
}

func TestEarlyFetchOfALostBodyEndsWith503(t *testing.T) {
	c := startClusterWithValue(t, "value", func(c *fakeCluster) { clear(c.bodies) })
	prefetch, _ := c.prefetchKey(t, true)
	_, hasWaited, err := c.getWithPrefetch(t, prefetch)
	require.Equal(t, http.StatusServiceUnavailable, Classify(err).Status)
	require.True(t, hasWaited)
}

func TestEarlyFetchIsSkipped(t *testing.T) {
	for name, testCase := range map[string]struct {
		size       int
		needsValue bool
		prepare    func(c *fakeCluster, value []byte)
	}{
		"value not needed":       {1, false, func(*fakeCluster, []byte) {}},
		"value is not batched":   {maxBatchedFetchSize + 1, true, func(*fakeCluster, []byte) {}},
		"small value cached":     {1, true, func(c *fakeCluster, value []byte) { c.gateway.cache.Add(body.Sum(value), value) }},
		"larger value cached":    {maxUnreservedBytes, true, func(c *fakeCluster, value []byte) { c.gateway.cache.Add(body.Sum(value), value) }},
		"value is being fetched": {1, true, func(c *fakeCluster, _ []byte) { c.prefetchKey(t, true) }},
	} {
		t.Run(name, func(t *testing.T) {
			expected := strings.Repeat("v", testCase.size)
			c := startClusterWithValue(t, expected, func(*fakeCluster) {})
			testCase.prepare(c, []byte(expected))
			prefetch, isFetched := c.prefetchKey(t, testCase.needsValue)
			require.False(t, isFetched)

			value, _, err := c.getWithPrefetch(t, prefetch)
			require.NoError(t, err)
			require.Equal(t, expected, value)
		})
	}
}

func TestTenantIsNearItsRateLimitAfterHalfOfItsBurst(t *testing.T) {
	c := startClusterWithValue(t, "value", func(*fakeCluster) {})
	tenant, now := clustermap.Account{ID: 1, RequestsPerSecond: 10}, time.Now()
	for range 6 {
		require.False(t, c.gateway.IsNearRateLimit(tenant, now))
		operation, err := c.gateway.Begin(tenant, now)
		require.NoError(t, err)
		operation.Close()
	}
	require.True(t, c.gateway.IsNearRateLimit(tenant, now))
	require.False(t, c.gateway.IsNearRateLimit(tenant, now.Add(time.Second)))
	require.False(t, c.gateway.IsNearRateLimit(clustermap.Account{ID: 2}, now))
}

func TestEarlyFetchStaysWithinTheMemoryBudget(t *testing.T) {
	const size = maxBatchedFetchSize
	for name, finishRequest := range map[string]func(*testing.T, *fakeCluster, *Prefetch){
		"used": func(t *testing.T, c *fakeCluster, prefetch *Prefetch) {
			operation, err := c.gateway.Begin(clustermap.Account{ID: 1}, time.Now())
			require.NoError(t, err)
			defer operation.Close()
			operation.UsePrefetch(prefetch)
			_, value, err := operation.Get([]byte("key"), nil)
			require.NoError(t, err)
			require.Len(t, value, size)
		},
		"not used": func(*testing.T, *fakeCluster, *Prefetch) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithValue(t, strings.Repeat("v", size), func(*fakeCluster) {})
			tenantMemory := c.gateway.admission.getTenant(1).memory
			require.True(t, tenantMemory.TryAcquire(c.gateway.admission.budgetBytes/2-size+1))
			_, isFetched := c.prefetchKey(t, true)
			require.False(t, isFetched, "one byte too few")

			tenantMemory.Release(1)
			clear(c.gateway.recentFetches)
			prefetch, isFetched := c.prefetchKey(t, true)
			require.True(t, isFetched)
			require.False(t, tenantMemory.TryAcquire(1))
			finishRequest(t, c, prefetch)
			prefetch.ReleaseMemory()
			require.True(t, tenantMemory.TryAcquire(size))
			require.False(t, tenantMemory.TryAcquire(1))
		})
	}
}
