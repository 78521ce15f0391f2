package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cli/localcluster"
)

// takeTime returns a time after every earlier write. Its read makes every later write follow it, on any clock.
func takeTime(t *testing.T, tenant *client.Client) time.Time {
	asOf := time.Now().Add(50 * time.Millisecond).Truncate(time.Millisecond)
	_, err := tenant.ListPage(t.Context(), client.ListOptions{PageSize: 1, AsOf: asOf})
	require.NoError(t, err)
	return asOf
}

func checkRevert(t *testing.T, sh shell, tenant *client.Client) {
	sh.requireFailure(1, "no history is kept", "revert", "www/", "--as-of", "1s")
	require.Contains(t, sh.run("tenant", "set", localcluster.DefaultTenant, "--history", "7d"), "168h")
	for _, key := range []string{"www/changed", "www/deleted", "www/same", "www2"} {
		sh.run("put", key, "old", "--metadata", `{"a": 1}`, "--content-type", "text/plain", "--ttl", "1h")
	}
	expiring := runJSON[client.Entry](sh, "put", "www/expiring", "old", "--ttl", "1")
	asOf := pastTime(takeTime(t, tenant))
	expected := runJSON[client.Page](sh, "list", "www/", "--as-of", asOf.String()).Entries
	sh.run("put", "www/changed", "new")
	sh.run("put", "www/expiring", "new")
	sh.run("put", "www/created", "new")
	sh.run("delete", "www/deleted")
	sh.run("delete", "www2")
	require.Equal(t, "old", sh.run("get", "www/deleted", "--as-of", asOf.String()))
	require.Contains(t, sh.run("versions", "www/deleted", "--limit", "1"), "deleted")
	require.Len(t, runJSON[map[string][]client.KeyVersion](sh, "versions", "www/changed")["versions"], 2)
	_, err := tenant.ListPage(t.Context(), client.ListOptions{AsOf: expiring.GetExpiryTime()}) // It returns after that time.
	require.NoError(t, err)

	changed := sh.run("list", "www/")
	sh.requireFailure(1, "the history starts at", "revert", "www/", "--as-of", "1h")
	sh.requireFailure(1, "expected Unix seconds", "revert", "www/", "--as-of", "yesterday")
	plan := strings.Fields(sh.run("revert", "www/", "--as-of", asOf.String(), "--dry-run"))
	require.Equal(t, strings.Fields("restore www/changed delete www/created restore www/deleted delete www/expiring"), plan[:8])
	require.Equal(t, changed, sh.run("list", "www/"))

	beforeRevert := takeTime(t, tenant)
	require.Equal(t, client.RevertResult{RestoredCount: 2, DeletedCount: 2}, runJSON[display.Revert](sh, "revert", "www/", "--as-of", asOf.String()).RevertResult)
	reverted := runJSON[client.Page](sh, "list", "www/").Entries
	require.Len(t, reverted, 3)
	for _, entry := range reverted {
		old := expected[slices.IndexFunc(expected, func(old client.Entry) bool { return old.Key == entry.Key })]
		require.Equal(t, entry.Key == "www/same", entry.Version == old.Version)
		entry.Version = old.Version
		require.Equal(t, old, entry)
	}
	sh.requireFailure(3, "does not exist", "get", "www2")
	require.Zero(t, runJSON[display.Revert](sh, "revert", "www/", "--as-of", asOf.String()).RevertResult)
	sh.run("revert", "www/", "--as-of", beforeRevert.Format(time.RFC3339Nano))
	require.Equal(t, "new", sh.run("get", "www/created"))
	checkRevertLeavesConcurrentWrites(t, tenant)
	sh.run("delete-prefix", "www/")
}

func checkRevertLeavesConcurrentWrites(t *testing.T, tenant *client.Client) {
	const keyCount = 600 // It exceeds the writes in flight, so the first one ends before the last one starts.
	asOf, lastKey := takeTime(t, tenant), fmt.Sprintf("www/race/%03d", keyCount-1)
	var puts errgroup.Group
	for index := range keyCount {
		puts.Go(func() error {
			_, err := tenant.Put(t.Context(), fmt.Sprintf("www/race/%03d", index), nil, nil)
			return err
		})
	}
	require.NoError(t, puts.Wait())
	var putErr error
	putLastKey := sync.OnceFunc(func() { _, putErr = tenant.Put(t.Context(), lastKey, []byte("concurrent"), nil) })
	result, err := tenant.Revert(t.Context(), "www/race/", asOf, client.RevertOptions{OnAction: func(string, client.RevertAction) { putLastKey() }})
	require.NoError(t, errors.Join(err, putErr))
	require.Equal(t, client.RevertResult{DeletedCount: keyCount - 1, ConflictCount: 1}, result)
	item, err := tenant.Get(t.Context(), lastKey, nil)
	require.NoError(t, err)
	require.Equal(t, "concurrent", string(item.Value))
}
