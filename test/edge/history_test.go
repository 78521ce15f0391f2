package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/test/testcluster"
)

func TestHistoryThroughTheEdgeProcess(t *testing.T) {
	testcluster.AcquireSlot(t)
	h, ctx := startHost(t, 1), t.Context()
	_, err := h.admin.UpdateTenant(ctx, localcluster.DefaultTenant, admin.UpdateTenantRequest{History: new(admin.Duration(time.Hour))})
	require.NoError(t, err)
	tenant, cached := connect(t, h.Token, h.nativeURL), &client.GetOptions{CacheTTL: time.Hour}
	requireValue := func(options *client.GetOptions, expected string) {
		t.Helper()
		item, err := tenant.Get(ctx, "key", options)
		require.NoError(t, err)
		require.Equal(t, expected, string(item.Value))
	}
	_, err = tenant.Put(ctx, "key", []byte("old"), nil)
	require.NoError(t, err)
	past := &client.GetOptions{CacheTTL: time.Hour, AsOf: time.Now().Add(50 * time.Millisecond)}
	requireValue(past, "old")
	_, err = tenant.Put(ctx, "key", []byte("new"), nil)
	require.NoError(t, err)
	for range 2 { // The cache neither answers a get of the past, nor keeps its reply.
		requireValue(cached, "new")
		requireValue(past, "old")
	}
	_, err = tenant.Get(ctx, "key", &client.GetOptions{AsOf: time.Unix(1, 0)})
	require.ErrorIs(t, err, client.ErrHistoryUnavailable)

	result, err := tenant.Revert(ctx, "", past.AsOf, client.RevertOptions{})
	require.NoError(t, err)
	require.Equal(t, client.RevertResult{RestoredCount: 1}, result)
	requireValue(cached, "old")
	var sizes []int64
	for version, err := range tenant.ListVersions(ctx, "key") {
		require.NoError(t, err)
		sizes = append(sizes, version.Size)
	}
	require.Equal(t, []int64{3, 3, 3}, sizes)
}
