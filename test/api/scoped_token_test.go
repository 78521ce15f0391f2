package api_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const allOperations = `"operations": ["read", "write", "delete", "list"]`

func createScopedToken(t *testing.T, parent, fields string, headers ...string) string {
	t.Helper()
	return decodeJSON[client.ScopedToken](t, requireStatus(t, 200, newRequest(t, parent, "POST", "/v1/tokens", "{"+fields+"}", headers...))).Token
}

// newLinkRequest has the token in its URL. target has a query or ends with ?.
func newLinkRequest(t testing.TB, token, method, target, content string, headers ...string) *http.Request {
	t.Helper()
	request := newRequest(t, "", method, target+"&access_token="+token, content, headers...)
	request.Header.Del("Authorization")
	return request
}

// scopedRequest names the key KEY, or the prefix DIR, which needs operations. The key in/other is always in scope.
type scopedRequest struct{ operations, method, target, content string }

// scopedRequests has the routes that accept a scoped token. NAMESPACE starts a path of the Workers KV API.
var scopedRequests = []scopedRequest{
	{"read", "GET", "/v1/keys/KEY", ""},
	{"read", "HEAD", "/v1/keys/KEY", ""},
	{"read", "GET", "/v1/key?key=KEY", ""},
	{"read", "HEAD", "/v1/key?key=KEY", ""},
	{"read", "GET", "/v1/key?key=KEY&wait=1", ""},
	{"read", "GET", "/v1/versions?key=KEY", ""},
	{"write", "PUT", "/v1/keys/KEY", "1"},
	{"write", "PUT", "/v1/key?key=KEY", "1"},
	{"write", "PATCH", "/v1/keys/KEY?ttl=600", ""},
	{"write", "PATCH", "/v1/key?key=KEY&ttl=600", ""},
	{"read write", "POST", "/v1/keys/KEY?from_key=in/other", ""},
	{"read write", "POST", "/v1/key?key=in/other&from_key=KEY", ""},
	{"read write", "POST", "/v1/keys/KEY?increment=1", ""},
	{"write", "POST", "/v1/atomic", `{"puts": [{"key": "in/other", "value": "1"}, {"key": "KEY", "value": "1"}]}`},
	{"delete", "POST", "/v1/atomic", `{"deletes": ["in/other", "KEY"]}`},
	{"read write", "POST", "/v1/atomic", `{"checks": [{"key": "KEY2", "version": null}], "puts": [{"key": "in/other", "value": "1"}]}`},
	{"delete", "DELETE", "/v1/keys/KEY", ""},
	{"delete", "DELETE", "/v1/key?key=KEY", ""},
	{"list", "GET", "/v1/keys?prefix=DIR", ""},
	{"list", "GET", "/v1/keys?prefix=DIR&delimiter=/", ""},
	{"list", "GET", "/v1/keys?start=DIR&end=DIRz&reverse=true", ""},
	{"list read", "GET", "/v1/keys?prefix=DIR&values=true", ""},
	{"list", "GET", "/v1/changes?prefix=DIR", ""},
	{"delete list", "DELETE", "/v1/keys?prefix=DIR", ""},
	{"delete", "POST", "/v1/keys", `{"delete": [{"key": "in/other", "version": "1"}, {"key": "KEY", "version": "1"}]}`},
	{"read", "POST", "/v1/tokens", `{"key": "KEY", "operations": ["read"]}`},
	{"write", "POST", "/v1/tokens", `{"prefix": "DIR", "operations": ["write"]}`},
	{"read", "GET", "NAMESPACE/values/KEY", ""},
	{"read", "GET", "NAMESPACE/metadata/KEY", ""},
	{"write", "PUT", "NAMESPACE/values/KEY", "1"},
	{"delete", "DELETE", "NAMESPACE/values/KEY", ""},
	{"list", "GET", "NAMESPACE/keys?prefix=DIR", ""},
	{"read", "POST", "NAMESPACE/bulk/get", `{"keys": ["in/other", "KEY"]}`},
	{"write", "PUT", "NAMESPACE/bulk", `[{"key": "in/other", "value": "1"}, {"key": "KEY", "value": "1"}]`},
	{"delete", "DELETE", "NAMESPACE/bulk", `["in/other", "KEY"]`},
	{"delete", "POST", "NAMESPACE/bulk/delete", `["in/other", "KEY"]`},
}

func TestScopeHoldsOnEveryRoute(t *testing.T) {
	n, streams := createNamespace(t).enableAtomicWrites(t), newStreamSender(t, http.DefaultTransport, description.Gateways[0])
	createToken := func(operations ...string) string {
		return createScopedToken(t, n.Token, `"prefix": "in/", "operations": ["`+strings.Join(operations, `", "`)+`"]`)
	}
	all := []string{"read", "write", "delete", "list"}
	n.updateTenant(t, 200, `"history": "1h"`)
	n.putKey(t, "i/key")
	for _, sample := range scopedRequests {
		// requireResult sends the sample by itself and, in the native API, on a stream.
		requireResult := func(isPermitted bool, token, directory string) {
			t.Helper()
			replacer := strings.NewReplacer("KEY", directory+"/key", "DIR", map[string]string{"in": "in/", "i": "i"}[directory], "NAMESPACE", "/client/v4/accounts/a/storage/kv/namespaces/"+n.Name)
			target, content := replacer.Replace(sample.target), replacer.Replace(sample.content)
			for _, isStreamed := range slices.Compact([]bool{false, strings.HasPrefix(target, "/v1/")}) {
				n.callNative(t, 200, "PUT", "/in/key", "1")
				n.callNative(t, 200, "PUT", "/in/other", "1")
				before := n.callNative(t, 200, "GET", "", "").body
				var received response
				if isStreamed {
					received = streams.send(token, sample.method, target, content)
				} else {
					received, _ = fetchResponse(newRequest(t, token, sample.method, target, content)) // The status shows a failure.
				}
				if isPermitted {
					require.Contains(t, []int{200, 204}, received.status, "%v: %s", sample, received.body)
					continue
				}
				require.Equal(t, 403, received.status, "%v in %s: %s", sample, directory, received.body)
				require.Equal(t, string(before), string(n.callNative(t, 200, "GET", "", "").body), "%v has had an effect", sample)
			}
		}
		needed := strings.Fields(sample.operations)
		requireResult(true, createToken(needed...), "in")
		requireResult(false, createToken(all...), "i")
		for _, omitted := range needed {
			requireResult(false, createToken(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == omitted })...), "in")
		}
	}
}

// An operation that is added to the OpenAPI file must refuse a scoped token, or have a sample in scopedRequests.
func TestEveryOtherRouteRefusesAScopedToken(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "value")
	token := createScopedToken(t, n.Token, `"prefix": "", `+allOperations)
	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	// The first three need no token. The others name no key, and each of their operations is a request like any other.
	exemptPaths := []string{"/healthz", "/readyz", "/status", "/v1/batch", "/v1/stream"}
	for path, item := range document.Paths.Map() {
		path = regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "KEY")
		for method := range item.Operations() {
			isSample := func(sample scopedRequest) bool {
				return sample.method == method && strings.Split(sample.target, "?")[0] == path
			}
			if !slices.Contains(exemptPaths, path) && !slices.ContainsFunc(scopedRequests, isSample) {
				requireStatus(t, 403, newRequest(t, token, method, path, ""))
			}
		}
	}
	const namespaces = "/client/v4/accounts/a/storage/kv/namespaces"
	for _, route := range [][2]string{
		{"GET", namespaces}, {"POST", namespaces}, {"GET", namespaces + "/" + n.Name}, {"PUT", namespaces + "/" + n.Name}, {"DELETE", namespaces + "/" + n.Name},
		{"GET", namespaces + "/default/values/key"}, {"POST", "/v1/keys/copy?from_hash=" + body.Sum([]byte("value")).String()},
	} {
		requireStatus(t, 403, newRequest(t, token, route[0], route[1], ""))
	}
	requireStatus(t, 403, newRequest(t, token, "GET", "/v1/keys/key", "", "X-Tenant-Id", createNamespace(t).getID(t)))
}

func TestScopeOfOneKeyCoversNoLongerKey(t *testing.T) {
	n := createNamespace(t)
	token := createScopedToken(t, n.Token, `"key": "a", `+allOperations)
	_, statuses := sendBatch(t, token, "PUT /v1/keys/a|1", "PUT /v1/keys/ab|1", "GET /v1/keys/ab", "DELETE /v1/keys/b", "GET /v1/keys/a?access_token="+token)
	require.Equal(t, []int{200, 403, 403, 403, 400}, statuses)
	for _, route := range [][3]string{
		{"GET", "/v1/keys?prefix=a"}, {"GET", "/v1/changes?prefix=a"}, {"DELETE", "/v1/keys?prefix=a"},
		{"POST", "/v1/tokens", `{"prefix": "a", "operations": ["read"]}`},
	} {
		requireStatus(t, 403, newRequest(t, token, route[0], route[1], route[2]))
	}
}

func TestMaxBytesBoundsEveryWrite(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/large", "12345")
	limited := n
	limited.Token = createScopedToken(t, n.Token, `"prefix": "", "max_bytes": 4, `+allOperations)
	limited.callNative(t, 200, "PUT", "/small", "1234")
	limited.callNative(t, 413, "PUT", "/key", "12345")
	limited.callNative(t, 413, "POST", "/key?from_key=large", "")
	limited.call(t, 413, "PUT", "/bulk", `[{"key": "key", "value": "1"}, {"key": "other", "value": "12345"}]`)
	limited.call(t, 413, "PUT", "/values/key", "--b\r\nContent-Disposition: form-data; name=value\r\n\r\n12345\r\n--b--\r\n", "Content-Type", "multipart/form-data; boundary=b")
	chunked := newRequest(t, limited.Token, "PUT", "/v1/keys/key", "12345")
	chunked.ContentLength = -1
	requireStatus(t, 413, chunked)
	requireStatus(t, 413, newRequest(t, createScopedToken(t, limited.Token, `"prefix": "", "max_bytes": 9, `+allOperations), "PUT", "/v1/keys/key", "12345"))
	n.callNative(t, 404, "GET", "/key", "")
}

func TestScopedTokenNeverExceedsItsParent(t *testing.T) {
	n, edge := createNamespace(t), createEdgeToken(t)
	readOnly := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tenants/"+n.Name+"/tokens", `{"read_only": true}`))
	const read = `"key": "key", "operations": ["read"]`
	requireStatus(t, 403, newRequest(t, readOnly.Token, "POST", "/v1/tokens", `{"key": "key", "operations": ["read", "write"]}`))
	requireStatus(t, 403, newRequest(t, description.AdminToken, "POST", "/v1/tokens", "{"+read+"}", "X-Tenant-Id", n.getID(t)))

	n.putKey(t, "key")
	requireEnd := func(token string, end func()) {
		t.Helper()
		descendant := createScopedToken(t, token, read)
		for _, gateway := range description.Gateways {
			request := newRequest(t, descendant, "GET", "/v1/keys/key", "")
			request.URL.Host = strings.TrimPrefix(gateway, "http://")
			requireStatus(t, 200, request)
		}
		end()
		for _, ended := range []string{token, descendant} {
			waitForStatus(t, 401, func() *http.Request { return newRequest(t, ended, "GET", "/v1/keys/key", "") })
		}
	}
	requireEnd(createScopedToken(t, readOnly.Token, read), func() { callAdmin(t, 204, "DELETE", "/tenants/"+n.Name+"/tokens/"+readOnly.ID, "") })
	requireEnd(createScopedToken(t, edge.Token, read, "X-Tenant-Id", n.getID(t)), func() { callAdmin(t, 204, "DELETE", "/tokens/"+edge.ID, "") })
	requireEnd(createScopedToken(t, n.Token, read), func() { callAdmin(t, 204, "POST", "/token-secret/rotate", "") })
	requireEnd(createScopedToken(t, createEdgeToken(t).Token, read, "X-Tenant-Id", n.getID(t)), func() { callAdmin(t, 200, "DELETE", "/tenants/"+n.Name, "") })
}

func TestScopedTokenExpiresWithItsDescendantsAndWaits(t *testing.T) {
	n := createNamespace(t)
	create := func(parent string, ttl int) client.ScopedToken {
		content := fmt.Sprintf(`{"key": "key", "operations": ["read"], "ttl": %d}`, ttl)
		return decodeJSON[client.ScopedToken](t, requireStatus(t, 200, newRequest(t, parent, "POST", "/v1/tokens", content)))
	}
	lasting := create(n.Token, 600)
	require.InDelta(t, time.Now().Unix()+600, lasting.ExpiresAt, waitTimeout.Seconds())
	require.Equal(t, lasting.ExpiresAt, create(lasting.Token, 6000).ExpiresAt)

	brief := create(n.Token, 1)
	received := requireStatus(t, 401, newRequest(t, brief.Token, "GET", "/v1/keys/key?wait=3", ""))
	require.Equal(t, "token_expired", received.header.Get("X-Certkv-Error"))
	requireStatus(t, 401, newRequest(t, brief.Token, "GET", "/v1/keys/key", ""))
}

func TestAlteredScopedTokenIsRefused(t *testing.T) {
	n, encode := createNamespace(t), base64.RawURLEncoding.EncodeToString
	narrow := strings.Split(createScopedToken(t, n.Token, `"key": "key", "operations": ["read"]`), ".")
	wide := strings.Split(createScopedToken(t, n.Token, `"prefix": "", `+allOperations), ".")
	for _, parts := range [][]string{
		{narrow[0], wide[1], narrow[2]}, {wide[0], wide[1], ""}, {"ckvs_" + encode([]byte(`{"alg":"none"}`)), wide[1], ""}, {"ckvs_"},
	} {
		requireStatus(t, 401, newRequest(t, strings.Join(parts, "."), "GET", "/v1/keys/key", ""))
	}
	directory := &wire.TenantDelta{}
	require.NoError(t, directory.UnmarshalVT(decodeJSON[admin.Catalog](t, callAdmin(t, 200, "GET", "/catalog", "")).Directory))
	require.Empty(t, directory.TokenSecret, "a backup would have the secret")
}

func TestInvalidScopeIsRefused(t *testing.T) {
	n := createNamespace(t)
	for _, fields := range []string{
		allOperations, `"key": "a", "prefix": "a", ` + allOperations, `"key": "", ` + allOperations, `"key": "a", "key": "b", ` + allOperations,
		`"key": "\ud800", ` + allOperations, `"prefix": "` + strings.Repeat("k", 1025) + `", ` + allOperations,
		`"key": "a"`, `"key": "a", "operations": ["admin"]`, `"key": "a", "ttl": 0, ` + allOperations, `"key": "a", "ttl": 604801, ` + allOperations,
		`"key": "a", "max_bytes": 0, ` + allOperations, `"key": "a", "max_size": 1, ` + allOperations,
	} {
		requireStatus(t, 400, newRequest(t, n.Token, "POST", "/v1/tokens", "{"+fields+"}"))
	}
}

func TestOnlyAScopedTokenMayBeInAURL(t *testing.T) {
	n := createNamespace(t)
	token := createScopedToken(t, n.Token, `"key": "key", `+allOperations)
	requireStatus(t, 200, newLinkRequest(t, token, "PUT", "/v1/key?key=key&ttl=600", "value"))
	require.Equal(t, "value", string(requireStatus(t, 200, newLinkRequest(t, token, "GET", "/v1/keys/key?", "")).body))
	for expected, requests := range map[int][]*http.Request{
		401: {newLinkRequest(t, n.Token, "GET", "/v1/keys/key?", ""), newLinkRequest(t, description.AdminToken, "GET", "/metrics?", "")},
		400: {newRequest(t, n.Token, "GET", "/v1/keys/key?access_token="+token, ""), newLinkRequest(t, token, "GET", "/v1/keys/key?%", "")},
		403: {newLinkRequest(t, token, "POST", "/v1/admin/tokens?", "")},
	} {
		for _, request := range requests {
			require.NotContains(t, string(requireStatus(t, expected, request).body), "ckv") // A log record has the same message.
		}
	}
}

func TestProxiesLogNoScopedToken(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" {
			panic(http.ErrAbortHandler)
		}
	}))
	defer gateway.Close()
	runWithEachProxy(t, findFreeAddress(t), gateway.URL, func(t *testing.T, proxy httpsEndpoint) {
		if received, err := proxy.startRequest(newLinkRequest(t, "ckvs_example", "PUT", "/v1/keys/key?", "")); err == nil {
			_, _ = io.Copy(io.Discard, received.Body)
			require.NoError(t, received.Body.Close())
			require.Equal(t, http.StatusBadGateway, received.StatusCode)
		}
		paths, err := filepath.Glob(filepath.Join(proxy.directory, "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotContains(t, string(content), "ckvs_")
		}
	})
}

func TestOnlyAllowedOriginsGetCORSHeaders(t *testing.T) {
	const allowed, foreign, unknown = "https://allowed.test", "https://foreign.test", "https://unknown.test"
	n := createNamespace(t)
	for _, invalid := range []string{"allowed.test", allowed + "/", allowed + ":443", "https://Allowed.test", "https://*.test", "null", ""} {
		callAdmin(t, 400, "PATCH", "/tenants/"+n.Name, `{"allowed_origins": ["`+invalid+`"]}`)
	}
	callAdmin(t, 200, "PATCH", "/tenants/"+createNamespace(t).Name, `{"allowed_origins": ["`+foreign+`"]}`)
	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"allowed_origins": ["`+allowed+`"]}`)
	token := createScopedToken(t, n.Token, `"key": "key", `+allOperations)
	buildPreflight := func(origin string) *http.Request {
		return newLinkRequest(t, token, "OPTIONS", "/v1/keys/key?", "", "Origin", origin, "Access-Control-Request-Method", "PUT")
	}
	waitForStatus(t, 204, func() *http.Request { return buildPreflight(allowed) })
	requireShared := func(isShared bool, status int, request *http.Request) {
		t.Helper()
		actual := requireStatus(t, status, request).header.Values("Access-Control-Allow-Origin")
		require.Equal(t, map[bool][]string{true: {request.Header.Get("Origin")}}[isShared], actual, "%s %s", request.Method, request.URL.Path)
	}
	requireShared(false, 403, buildPreflight(foreign))
	for origin, status := range map[string]int{foreign: 204, unknown: 403} {
		anonymous := buildPreflight(origin)
		anonymous.URL.RawQuery = ""
		requireShared(status == 204, status, anonymous)
	}
	requireShared(false, 403, newRequest(t, token, "PUT", "/v1/keys/key", "value", "Origin", foreign))
	requireShared(true, 404, newRequest(t, token, "GET", "/v1/keys/key", "", "Origin", allowed))
	requireShared(true, 403, newRequest(t, token, "GET", "/v1/keys/other", "", "Origin", allowed))
	requireShared(true, 401, newRequest(t, token+"A", "GET", "/v1/keys/key", "", "Origin", allowed))
	requireShared(false, 200, newRequest(t, n.Token, "PUT", "/v1/keys/key", "value", "Origin", foreign))
	requireShared(false, 200, newRequest(t, token, "GET", "/v1/keys/key", "", "Origin", foreign))
	requireShared(false, 200, newRequest(t, description.AdminToken, "GET", "/v1/admin/status", "", "Origin", allowed))

	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"allowed_origins": []}`)
	waitForStatus(t, 403, func() *http.Request { return buildPreflight(allowed) })
}
