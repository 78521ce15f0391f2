package conformance

import (
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// Includes the keys of BUG-24.
func checkDistinctKeys(c client) {
	keys := []string{
		"/a", "a", "A", "a/", "a//b", "a/b", "a%2Fb", "a/../b", "a/./b", "b", "a+b", "a b", ".", "..", "/", "//",
		"\u00e9", "e\u0301", "a?b", "a#b", "a;b", "a\\b", `"`, "%", "\x00", "a\x00b", "a\r\nb", "\x7f", "\u2028", "\U0010ffff",
	}
	for _, key := range keys {
		c.putKey(key, "value of "+key).requireHead()
	}
	for _, key := range keys {
		c.selectGateway(1).getKey(key).requireValue("value of " + key)
	}
	slices.Sort(keys)
	require.Equal(c.t, keys, c.scanKeys("limit=1"))
	for i, key := range keys {
		c.deleteKey(key).requireStatus(http.StatusNoContent)
		require.Equal(c.t, keys[i+1:], c.scanKeys(""))
	}
}

func checkKeyDecoding(c client) {
	for path, key := range map[string]string{
		"a/b": "a/b", "a%2Fb": "a/b", "a%2fb": "a/b", "a%252Fb": "a%2Fb", "a//b": "a//b", "a/../b": "a/../b", "a/": "a/", "/a": "/a",
		"a+b": "a+b", "..": "..", "../../healthz": "../../healthz", "%2e%2E": "..", "\u00e9": "\u00e9", "%C3%A9": "\u00e9", "http://a/b": "http://a/b",
	} {
		c.sendRequest(http.MethodPut, "/v1/keys/"+path, path).requireHead()
		c.getKey(key).requireValue(path)
		require.Equal(c.t, []string{key}, c.scanKeys(""))
		c.sendRequest(http.MethodDelete, "/v1/keys/"+path, "").requireStatus(http.StatusNoContent)
	}
	for _, path := range []string{"", "%", "%2", "%zz", "%ff", "%C3", "%ED%A0%80", "%C0%AF"} {
		for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
			c.sendRequest(method, "/v1/keys/"+path, "").requireError(http.StatusBadRequest, "key")
		}
	}
	require.Empty(c.t, c.scanKeys(""))
}

func checkUnknownParameters(c client) {
	c.putKey("a", "kept").requireHead()
	for _, target := range []string{"/v1/keys/a?b", "/v1/keys/a?tll=60", "/v1/keys/a?ttl=1&ttl=60", "/v1/keys/a?key=b", "/v1/key?key=a&b", "/v1/key?key=a&key=b"} {
		for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
			c.sendRequest(method, target, "").requireError(http.StatusBadRequest, "unknown or repeated")
		}
	}
	c.sendRequest(http.MethodGet, "/v1/keys?prefx=b", "").requireError(http.StatusBadRequest, "prefx")
	c.sendAdmin(http.MethodPost, "tenants/"+c.tenant+"/tokens?read_only=true", "").requireError(http.StatusBadRequest, "read_only")
	c.sendRequest(http.MethodPut, "/v1/keys/a", "pt", "Content-Range: bytes 2-3/4").requireError(http.StatusBadRequest, "Content-Range")
	c.getKey("a").requireValue("kept")
}

func checkKeyLimits(c client) {
	keys := []string{strings.Repeat("k", 1024), strings.Repeat("\u00e9", 512)}
	for _, key := range keys {
		c.putKey(key, "value").requireHead()
		c.getKey(key).requireValue("value")
		for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
			refusal := c.sendRequest(method, formatTarget(key+"k"), "")
			refusal.requireError(http.StatusBadRequest, "key", "1025", "1024")
			code, _ := refusal.decodeError()
			require.Equal(c.t, "key_too_long", code)
		}
	}
	c.putKey(strings.Repeat("k", 100_000), "value").requireError(http.StatusBadRequest, "1024")
	require.Equal(c.t, keys, c.scanKeys("limit=1"))
}
