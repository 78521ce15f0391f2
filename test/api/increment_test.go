package api_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func (n namespace) connect(t testing.TB, endpoints ...string) *client.Client {
	store, err := client.New(client.Config{Endpoints: endpoints, Token: n.Token})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func (n namespace) incrementKey(t *testing.T, target string, headers ...string) client.Counter {
	t.Helper()
	return decodeJSON[client.Counter](t, n.callNative(t, 200, "POST", target, "", headers...))
}

func requireErrorCode(t *testing.T, expected string, received response) {
	t.Helper()
	require.Equal(t, expected, received.header.Get("X-Certkv-Error"), "%s", received.body)
}

func TestIncrementCreatesAKeyAndKeepsItsAttributes(t *testing.T) {
	n := createNamespace(t)
	require.EqualValues(t, -5, n.incrementKey(t, "/new?increment=-5&ttl=3600").Value)
	expiresAt := n.callNative(t, 200, "GET", "/new", "").header.Get("X-Expires-At")
	require.NotEmpty(t, expiresAt)
	last := n.incrementKey(t, "/new?increment=+7&ttl=7200")
	read := n.callNative(t, 200, "GET", "/new", "")
	require.Equal(t, []string{"2", expiresAt, fmt.Sprintf(`"%d"`, last.Version)}, []string{string(read.body), read.header.Get("X-Expires-At"), read.header.Get("ETag")})

	n.callNative(t, 200, "PUT", "/old", "007", "Content-Type", "text/plain", "X-Metadata", "[1]")
	n.incrementKey(t, "/old?increment=1&ttl=60")
	read = n.callNative(t, 200, "GET", "/old", "")
	require.Equal(t, []string{"8", "text/plain", "[1]", ""},
		[]string{string(read.body), read.header.Get("Content-Type"), read.header.Get("X-Metadata"), read.header.Get("X-Expires-At")})
}

func TestIncrementRefusesOtherValuesAndInput(t *testing.T) {
	n := createNamespace(t)
	for value, code := range map[string]string{
		"": "value_not_integer", "1.5": "value_not_integer", "9223372036854775808": "value_not_integer",
		buildRandomValue(100_000): "value_not_integer", fmt.Sprint(math.MaxInt64): "value_overflow",
	} {
		n.callNative(t, 200, "PUT", "/key", value)
		requireErrorCode(t, code, n.callNative(t, 409, "POST", "/key?increment=1", ""))
		require.Equal(t, value, string(n.callNative(t, 200, "GET", "/key", "").body))
	}
	require.EqualValues(t, math.MinInt64, n.incrementKey(t, fmt.Sprint("/low?increment=", math.MinInt64)).Value)
	requireErrorCode(t, "value_overflow", n.callNative(t, 409, "POST", "/low?increment=-1", ""))
	for _, query := range []string{"", "1.0", "9223372036854775808", "1&ttl=0", "1&expires_at=4000000000", "1&from_key=key", "1&increment=1"} {
		n.callNative(t, 400, "POST", "/absent?increment="+query, "")
	}
	for _, name := range []string{"If-Match", "If-None-Match", "X-Metadata"} {
		n.callNative(t, 400, "POST", "/absent?increment=1", "", name, `"1"`)
	}
	n.callNative(t, 400, "POST", "/absent?increment=1", "5")
	n.callNative(t, 404, "GET", "/absent", "")
}

func TestRepeatedIncrementGetsItsFirstResult(t *testing.T) {
	n := createNamespace(t)
	first := n.incrementKey(t, "/key?increment=2", "Idempotency-Key", "first")
	n.incrementKey(t, "/key?increment=2")
	require.Equal(t, first, n.incrementKey(t, "/key?increment=2", "Idempotency-Key", "first"))
	n.callNative(t, 422, "POST", "/key?increment=3", "", "Idempotency-Key", "first")
	n.callNative(t, 422, "DELETE", "/key", "", "Idempotency-Key", "first")

	n.callNative(t, 200, "PUT", "/key", "text")
	require.Equal(t, first, n.incrementKey(t, "/key?increment=2", "Idempotency-Key", "first"))
	require.Equal(t, "1", n.callNative(t, 409, "POST", "/key?increment=1", "", "Idempotency-Key", "refused").header.Get("X-Result-Stored"))
	n.callNative(t, 200, "PUT", "/key", "1")
	n.callNative(t, 409, "POST", "/key?increment=1", "", "Idempotency-Key", "refused")

	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"quota_bytes": 1}`)
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, n.Token, "POST", "/v1/keys/other?increment=1", ""))
		return err == nil && received.status == 403
	}, waitTimeout, 10*time.Millisecond)
	require.Equal(t, first, n.incrementKey(t, "/key?increment=2", "Idempotency-Key", "first"))
}
