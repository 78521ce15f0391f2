package api_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
)

func (n namespace) newClient(t *testing.T, keys ...string) *client.Client {
	t.Helper()
	tenant, err := client.New(client.Config{Endpoints: description.Gateways[:1], Token: n.Token})
	require.NoError(t, err)
	t.Cleanup(tenant.Close)
	var puts errgroup.Group
	puts.SetLimit(64)
	for _, key := range keys {
		puts.Go(func() error {
			_, err := tenant.Put(t.Context(), key, []byte(key), nil)
			return err
		})
	}
	require.NoError(t, puts.Wait())
	return tenant
}

func (n namespace) callNative(t testing.TB, expected int, method, target, content string, headers ...string) response {
	t.Helper()
	return requireStatus(t, expected, newRequest(t, n.Token, method, "/v1/keys"+target, content, headers...))
}

func listEntryKeys(t *testing.T, tenant *client.Client, options client.ListOptions) (keys []string) {
	t.Helper()
	for entry, err := range tenant.List(t.Context(), options) {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

func TestCopyTakesEffectOnce(t *testing.T) {
	n := createNamespace(t)
	tenant, options := n.newClient(t), &client.PutOptions{IdempotencyKey: "once"}
	n.callNative(t, 200, "PUT", "/source?ttl=600", "first", "X-Metadata", "[1]", "Content-Type", "text/css")
	expected, err := tenant.Copy(t.Context(), "source", "copy", options)
	require.NoError(t, err)
	for _, method := range []string{"PUT", "DELETE"} {
		_, err := fetchResponse(newRequest(t, n.Token, method, "/v1/keys/source", ""))
		require.NoError(t, err)
		repeated, err := tenant.Copy(t.Context(), "source", "copy", options)
		require.NoError(t, err)
		require.Equal(t, expected, repeated)
	}
	item, err := tenant.Get(t.Context(), "copy", nil)
	require.NoError(t, err)
	require.Equal(t, []any{"first", "[1]", "text/css", int64(0)}, []any{string(item.Value), string(item.Metadata), item.ContentType, item.ExpiresAt})
	n.callNative(t, 404, "POST", "/other?from_key=source", "")
	n.callNative(t, 422, "POST", "/copy?from_key=copy", "", "Idempotency-Key", "once")
	n.callNative(t, 412, "POST", "/copy?from_key=copy", "", "If-None-Match", "*")
	n.callNative(t, 400, "POST", "/other?from_key=copy", "value")
	n.callNative(t, 400, "PUT", "/other?from_key=copy", "")
}

func TestPutByHashNeedsOwnLiveKey(t *testing.T) {
	owner, other, value := createNamespace(t), createNamespace(t), rand.Text()
	target := "/copy?from_hash=" + body.Sum([]byte(value)).String()
	unknown := other.callNative(t, 404, "POST", target, "")
	owner.callNative(t, 200, "PUT", "/source", value)
	require.Equal(t, unknown.body, other.callNative(t, 404, "POST", target, "").body)
	require.Equal(t, unknown.body, other.callNative(t, 404, "POST", target, "", "Idempotency-Key", "once").body)
	other.callNative(t, 404, "GET", "/copy", "")
	owner.callNative(t, 200, "POST", target, "")
	owner.callNative(t, 204, "DELETE", "/source", "")
	require.Equal(t, value, string(owner.callNative(t, 200, "GET", "/copy", "").body))
	owner.callNative(t, 204, "DELETE", "/copy", "")
	owner.callNative(t, 404, "POST", target, "")
}

func TestRenewalChangesOnlyLiveKeys(t *testing.T) {
	n := createNamespace(t)
	tenant := n.newClient(t, "shortened")
	previous := n.callNative(t, 200, "PUT", "/extended?ttl=3", "value", "X-Metadata", "[1]")
	renewed, err := tenant.RenewExpiry(t.Context(), "extended", client.RenewOptions{TTL: time.Hour})
	require.NoError(t, err)
	n.callNative(t, 412, "PATCH", "/extended?ttl=1", "", "If-Match", previous.header.Get("ETag"))
	n.callNative(t, 400, "PATCH", "/extended", "")
	n.callNative(t, 200, "PATCH", "/shortened?ttl=4", "")
	require.Eventually(t, func() bool { return len(listEntryKeys(t, tenant, client.ListOptions{Prefix: "s"})) == 0 }, waitTimeout, pollInterval)
	for _, key := range []string{"/shortened", "/absent"} {
		n.callNative(t, 404, "PATCH", key+"?ttl=60", "")
		n.callNative(t, 412, "PATCH", key+"?ttl=60", "", "If-None-Match", "*")
		n.callNative(t, 404, "GET", key, "")
	}
	item, err := tenant.Get(t.Context(), "extended", nil)
	require.NoError(t, err)
	require.Equal(t, []any{"value", "[1]", renewed.Version, renewed.ExpiresAt}, []any{string(item.Value), string(item.Metadata), item.Version, item.ExpiresAt})
}

func TestListWithDelimiterAndDeleteByPrefix(t *testing.T) {
	keys := []string{"a", "b/", "b/c/d", "b/" + strings.Repeat("\U0010ffff", 255) + "\u07ff", "b0", "c//d", "d"}
	for index := range 1100 {
		keys = append(keys, fmt.Sprint("b/many/", index))
	}
	n := createNamespace(t)
	tenant := n.newClient(t, keys...)
	for _, pageSize := range []int{1, 2, 1000} {
		require.Equal(t, []string{"a", "b/", "b0", "c/", "d"}, listEntryKeys(t, tenant, client.ListOptions{Delimiter: "/", PageSize: pageSize}))
		require.Equal(t, []string{"b/", "b/c/", "b/many/", keys[3]}, listEntryKeys(t, tenant, client.ListOptions{Prefix: "b/", Delimiter: "/", PageSize: pageSize}))
	}
	require.Len(t, listEntryKeys(t, tenant, client.ListOptions{Delimiter: "//"}), len(keys))

	deletedCount, err := n.newClient(t).DeletePrefix(t.Context(), "b/")
	require.NoError(t, err)
	require.EqualValues(t, 1103, deletedCount)
	n.callNative(t, 400, "DELETE", "?prefix=", "")
	require.JSONEq(t, `{"deleted_count": 1, "cursor": null}`, string(n.callNative(t, 200, "DELETE", "?prefix=c", "").body))
	delayed := `{"delete": [{"key": "a", "version": ` + n.callNative(t, 200, "GET", "/a", "").header.Get("ETag") + `}]}`
	n.callNative(t, 200, "PUT", "/a", "newer")
	require.JSONEq(t, `{"deleted_count": 0}`, string(n.callNative(t, 200, "POST", "", delayed).body))
	n.callNative(t, 400, "POST", "", `{"delete": [{"key": "a"}]}`)
	require.Equal(t, []string{"a", "b0", "d"}, listEntryKeys(t, tenant, client.ListOptions{}))
	n.callNative(t, 200, "DELETE", "?all=true", "")
	require.Empty(t, listEntryKeys(t, tenant, client.ListOptions{}))
}

func TestPutAcceptsReturnedMetadata(t *testing.T) {
	n := createNamespace(t)
	for _, text := range []string{strings.Repeat("я", 200), strings.Repeat("я", 511), strings.Repeat("😀", 255)} {
		n.callNative(t, 200, "PUT", "/first", "", "X-Metadata", `"`+text+`"`)
		returned := n.callNative(t, 200, "GET", "/first", "").header.Get("X-Metadata")
		n.callNative(t, 200, "PUT", "/second", "", "X-Metadata", returned)
		require.Equal(t, returned, n.callNative(t, 200, "GET", "/second", "").header.Get("X-Metadata"))
	}
	require.Equal(t, "bytes", n.callNative(t, 200, "HEAD", "/first", "").header.Get("Accept-Ranges"))
	n.callNative(t, 400, "PUT", "/first", "", "X-Metadata", `"`+strings.Repeat(`\u044f`, 512)+`"`)
}

func TestCopyOntoItsSourceKeepsConcurrentPut(t *testing.T) {
	n := createNamespace(t)
	tenant := n.newClient(t, "key")
	for index := range 40 {
		var put errgroup.Group
		expected := fmt.Sprint("value ", index)
		put.Go(func() error {
			_, err := tenant.Put(t.Context(), "key", []byte(expected), nil)
			return err
		})
		if _, err := tenant.Copy(t.Context(), "key", "key", nil); err != nil {
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
		}
		require.NoError(t, put.Wait())
		item, err := tenant.Get(t.Context(), "key", nil)
		require.NoError(t, err)
		require.Equal(t, expected, string(item.Value))
	}
	copied, err := tenant.Copy(t.Context(), "key", "key", nil)
	require.NoError(t, err)
	for _, expected := range []int{200, 412} {
		n.callNative(t, expected, "POST", "/key?from_key=key", "", "If-Match", fmt.Sprintf(`"%d"`, copied.Version))
	}
}
