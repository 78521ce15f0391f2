// Package edge_test checks and measures edge processes against a local cluster.
package edge_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

const waitTimeout = 90 * time.Second

func TestMain(m *testing.M) { testcluster.RunMain(m) }

// host is the one edge process of a small cluster.
type host struct {
	*testcluster.Cluster
	admin                 *admin.Client
	workerdURL, nativeURL string
}

func startHost(t testing.TB, gatewayCount int) *host {
	cluster := testcluster.Start(t, func(options *testcluster.Options) {
		options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.GatewayCount, options.EdgeCount = 3, 3, 3, gatewayCount, 1
	})
	adminClient, err := admin.New(client.Config{Endpoints: cluster.Admin.Endpoints, Token: cluster.Admin.Token})
	require.NoError(t, err)
	t.Cleanup(adminClient.Close)
	edge := cluster.GetNode("edge-0")
	return &host{cluster, adminClient, "http://" + edge.Address, "http://" + edge.APIAddress}
}

func connect(t testing.TB, token string, endpoints ...string) *client.Client {
	tenant, err := client.New(client.Config{Endpoints: endpoints, Token: token})
	require.NoError(t, err)
	t.Cleanup(tenant.Close)
	return tenant
}

func runConcurrently(count, concurrency int, run func(index int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(concurrency)
	for index := range count {
		tasks.Go(func() error { return run(index) })
	}
	return tasks.Wait()
}

// createTenants returns the tenants' ids.
func (h *host) createTenants(t testing.TB, count int) (ids []string) {
	require.NoError(t, runConcurrently(count, 256, func(index int) error {
		_, err := h.admin.CreateTenant(t.Context(), fmt.Sprint("tenant-", index))
		return err
	}))
	usage, err := h.admin.ListUsage(t.Context())
	require.NoError(t, err)
	for _, tenant := range usage.Tenants {
		if tenant.Name != "default" {
			ids = append(ids, tenant.ID)
		}
	}
	return ids
}

// countConnections returns the number of the edge process's connections to gateways.
func (h *host) countConnections(t testing.TB) (count int) {
	const stateEstablished = 1
	system, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	sockets, err := system.NetTCP() //nolint:staticcheck // Its successor is another module.
	require.NoError(t, err)
	sourceIP, ports := h.GetNode("edge-0").SourceIP, map[string]bool{}
	for _, endpoint := range h.Admin.Endpoints {
		ports[endpoint] = true
	}
	for _, socket := range sockets {
		if socket.LocalAddr.String() == sourceIP && socket.St == stateEstablished && ports[fmt.Sprint("http://127.0.0.1:", socket.RemPort)] {
			count++
		}
	}
	return count
}

// useTenants puts and gets a key of each tenant, in workerd's protocol.
func (h *host) useTenants(tenantIDs []string) error {
	binding := newBinding(h.workerdURL)
	return runConcurrently(len(tenantIDs), 256, func(index int) error {
		value := []byte("value of " + tenantIDs[index])
		if err := binding.putValue(tenantIDs[index], "/key?urlencoded=true", value); err != nil {
			return err
		}
		_, err := binding.checkGet(tenantIDs[index], "/key?urlencoded=true", value)
		return err
	})
}

func fetchMetrics(t *testing.T, h *host) string {
	_, content, err := fasthttp.Get(nil, h.nativeURL+"/metrics")
	require.NoError(t, err)
	return string(content)
}

func TestTenantsShareFourConnections(t *testing.T) {
	testcluster.AcquireSlot(t)
	h := startHost(t, 6)
	require.NoError(t, h.useTenants(h.createTenants(t, 100)))
	// On a busy machine, a gateway may lag and be replaced. Its stream is closed once it is idle.
	require.Eventually(t, func() bool { return h.countConnections(t) <= 4 }, waitTimeout, 100*time.Millisecond)
}

func TestNativeAPIThroughTheEdgeProcess(t *testing.T) {
	testcluster.AcquireSlot(t)
	h, ctx := startHost(t, 1), t.Context()
	local, remote := connect(t, h.Token, h.nativeURL), connect(t, h.Token, h.Admin.Endpoints...)
	getCached := func() (status int, content, source string) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.nativeURL+"/v1/keys/flag?cache_ttl=3600", http.NoBody)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+h.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		value, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(value), response.Header.Get("X-Cache-Status")
	}

	t.Run("results equal a gateway's", func(t *testing.T) {
		const key = "a/../b c+d?é"
		entry, err := local.Put(ctx, key, make([]byte, 3<<20), &client.PutOptions{ContentType: "text/x", Metadata: []byte(`"é"`), TTL: time.Hour})
		require.NoError(t, err)
		for _, options := range []*client.GetOptions{nil, nil, {CacheTTL: time.Hour}, {Offset: 5, Length: 7}} {
			expected, err := remote.Get(ctx, key, options)
			require.NoError(t, err)
			actual, err := local.Get(ctx, key, options)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		head, err := local.Head(ctx, key)
		require.NoError(t, err)
		require.Equal(t, entry.Size, head.Size)
		_, err = local.Put(ctx, key, nil, &client.PutOptions{IfAbsent: true})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		_, err = local.DeletePrefix(ctx, "a/")
		require.NoError(t, err)
		_, err = local.Get(ctx, key, nil)
		require.ErrorIs(t, err, client.ErrNotFound)
	})

	t.Run("waits and changes pass", func(t *testing.T) {
		start, err := local.GetChanges(ctx, client.ChangeOptions{Prefix: "job/"})
		require.NoError(t, err)
		_, err = local.Get(ctx, "job/1", &client.GetOptions{Wait: time.Millisecond})
		require.ErrorIs(t, err, client.ErrNotFound)
		var version atomic.Uint64
		var waits errgroup.Group
		waits.Go(func() error {
			item, err := local.Get(ctx, "job/1", &client.GetOptions{Wait: client.MaxWait})
			if err == nil {
				version.Store(item.Version)
			}
			return err
		})
		time.Sleep(100 * time.Millisecond)
		entry, err := remote.Put(ctx, "job/1", []byte("done"), nil)
		require.NoError(t, err)
		require.NoError(t, waits.Wait())
		require.Equal(t, entry.Version, version.Load())
		followCtx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		for page, err := range local.FollowChanges(followCtx, "job/", start.Cursor) {
			require.NoError(t, err)
			require.Equal(t, []client.Change{{Key: "job/1", Version: entry.Version}}, page.Changes)
			break
		}
	})

	t.Run("a change elsewhere ends the staleness early", func(t *testing.T) {
		for _, value := range []string{"first", "second", "third"} {
			_, err := remote.Put(ctx, "flag", []byte(value), nil)
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				_, content, source := getCached()
				return content == value && source == "HIT"
			}, waitTimeout, 10*time.Millisecond)
		}
		// A token's renewal reads the key too, so only the count shows that the changes work.
		require.Eventually(t, func() bool {
			getCached()
			_, err := remote.Put(ctx, "flag", []byte("last"), nil)
			return err == nil && regexp.MustCompile(`(?m)^certkv_edge_changes_total [1-9]`).MatchString(fetchMetrics(t, h))
		}, waitTimeout, 100*time.Millisecond)
	})

	t.Run("a revocation ends the hits within 5 s", func(t *testing.T) {
		tenant, err := h.admin.GetTenant(ctx, "default")
		require.NoError(t, err)
		getCached()
		require.NoError(t, h.admin.RevokeTenantToken(ctx, "default", tenant.Tokens[0].ID))
		h.KillNodes("gateway-0") // Otherwise the next renewal would show the revocation.
		time.Sleep(5 * time.Second)
		h.StartNodes("gateway-0")
		status, _, _ := getCached()
		require.Equal(t, http.StatusUnauthorized, status)
	})
}
