package conformance

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
)

func checkRoundTrip(c client) {
	// As b3sum prints it.
	const helloHash = "ea8f163db38682925e4491c5e58d4bb3506ef8c14eb78a86e908c5624a67200f"
	c.getKey("key").requireError(http.StatusNotFound)
	c.sendRequest(http.MethodHead, formatTarget("key"), "").requireStatus(http.StatusNotFound)
	c.deleteKey("key").requireStatus(http.StatusNoContent)

	put := c.putKey("key", "hello", "Content-Type: text/html")
	written := put.requireHead()
	require.JSONEq(c.t, fmt.Sprintf(`{"version": "%d", "hash": %q, "size": 5, "expires_at": null}`, written.Version, helloHash), put.body)
	get := c.selectGateway(1).getKey("key").requireValue("hello")
	headOnly := c.selectGateway(2).sendRequest(http.MethodHead, formatTarget("key"), "").requireStatus(http.StatusOK)
	for name, expected := range map[string]string{
		"ETag": written.formatETag(), "X-Content-Hash": helloHash, "Content-Type": "text/html", "Content-Length": "5", "X-Content-Size": "5",
		"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox", "X-Metadata": "", "X-Expires-At": "",
	} {
		require.Equal(c.t, expected, get.header.Get(name), "GET %s", name)
		require.Equal(c.t, expected, headOnly.header.Get(name), "HEAD %s", name)
	}
	require.NotEqual(c.t, put.header.Get("X-Request-Id"), c.getKey("key").header.Get("X-Request-Id"))
	require.JSONEq(c.t,
		fmt.Sprintf(`{"keys": [{"key": "key", "version": "%d", "hash": %q, "size": 5, "expires_at": null, "metadata": null, "content_type": "text/html"}], "cursor": null}`, written.Version, helloHash),
		c.sendRequest(http.MethodGet, "/v1/keys", "").body)

	require.Empty(c.t, c.deleteKey("key").requireStatus(http.StatusNoContent).body)
	c.selectGateway(1).getKey("key").requireError(http.StatusNotFound)
	// 404 means that a key is absent, so neither of these may get it.
	c.sendRequest(http.MethodPost, formatTarget("key"), "value").requireError(http.StatusMethodNotAllowed, "POST")
	require.Equal(c.t, "GET, HEAD, PUT, POST, PATCH, DELETE", c.sendRequest(http.MethodOptions, formatTarget("key"), "").header.Get("Allow"))
	c.sendRequest(http.MethodGet, "/v2/keys/key", "").requireError(http.StatusBadRequest, "/v2/keys/key")
}

func checkValueSizes(c client) {
	for _, size := range []int{0, 1, 4096, 8191, 8192, 8193, 32<<10 + 1, 1 << 20, 4<<20 + 1, history.MaxValueSize} {
		value := makeValue(size)
		written := c.putKey("key", value, `X-Metadata: {"a":1}`).requireHead()
		require.Equal(c.t, head{Version: written.Version, Hash: formatHash(value), Size: size}, written)
		// For 0 bytes, this is BUG-25.
		require.JSONEq(c.t, `{"a":1}`, c.selectGateway(1).getKey("key").requireValue(value).header.Get("X-Metadata"))
	}
	c.putKey("large", makeValue(history.MaxValueSize+1)).requireError(http.StatusRequestEntityTooLarge, "value", "26214401", "26214400")
	c.sendText(http.MethodPut, c.formatHead(http.MethodPut, formatTarget("large"), "Content-Length: 1099511627776")+makeValue(1<<20)).
		requireError(http.StatusRequestEntityTooLarge, "1099511627776")
	require.Equal(c.t, []string{"key"}, c.scanKeys(""))
}

func checkValuesAreStoredAsSent(c client) {
	const value = "--b\r\nContent-Disposition: form-data; name=\"ttl\"\r\n\r\n1\r\n--b--\r\n&ttl=1&a=%zz\x00\xff"
	for _, contentType := range []string{"multipart/form-data; boundary=b", "application/x-www-form-urlencoded", "application/json", "x/" + strings.Repeat("y", 254)} {
		require.Nil(c.t, c.putKey("key", value, "Content-Type: "+contentType, "Content-Encoding: identity").requireHead().ExpiresAt)
		c.putKey("key", "other", "Content-Encoding: gzip").requireError(http.StatusBadRequest, "Content-Encoding")
		get := c.getKey("key", "Accept-Encoding: gzip, br").requireValue(value)
		require.Equal(c.t, contentType, get.header.Get("Content-Type"))
		require.Empty(c.t, get.header.Get("Content-Encoding"))
	}
}

func formatDigest(value string) string {
	digest := sha256.Sum256([]byte(value))
	return "sha-256=:" + base64.StdEncoding.EncodeToString(digest[:]) + ":"
}

func checkDigests(c client) {
	c.putKey("key", "a", "X-Content-Hash: "+formatHash("a")).requireHead()
	c.putKey("key", "b", "Content-Digest: "+formatDigest("b")).requireHead()
	c.putKey("key", "c", "Content-Digest: unixsum=:AAAA:, "+formatDigest("c"), "X-Content-Hash: "+formatHash("c")).requireHead()
	for _, header := range [][2]string{
		{"X-Content-Hash", formatHash("other")}, {"X-Content-Hash", "not-hex"},
		{"Content-Digest", formatDigest("other")}, {"Content-Digest", "sha-256=:???:"}, {"Content-Digest", "unixsum=:AAAA:, " + formatDigest("other")},
	} {
		c.putKey("key", "d", header[0]+": "+header[1]).requireError(http.StatusBadRequest, header[0], header[1])
	}
	c.putKey("key", "d", "X-Content-Hash: "+formatHash("d"), "Content-Digest: "+formatDigest("other")).requireError(http.StatusBadRequest, "Content-Digest")
	c.getKey("key").requireValue("c")
}

func checkMetadata(c client) {
	for _, metadata := range []string{
		"{\"name\":\"\u00e9\u20ac\U0001d655\u2028\"}", `{"escaped":"\u00e9\n\\u \"<&>"}`, `[1, 2.50, null]`, `"text"`, `0`,
		`"` + strings.Repeat("\u00e9", 511) + `"`,
	} {
		c.putKey("key", "value", "X-Metadata: "+metadata).requireHead()
		returned := c.selectGateway(1).getKey("key").header.Get("X-Metadata")
		require.JSONEq(c.t, metadata, returned)
		require.Regexp(c.t, `^[ -~]*$`, returned)
		require.JSONEq(c.t, metadata, string(c.listPage("").Keys[0].Metadata))
	}
	c.putKey("key", "value", `X-Metadata: {"id":12345678901234567890}`).requireHead()
	require.Contains(c.t, c.getKey("key").header.Get("X-Metadata"), "12345678901234567890")

	// A put replaces every attribute.
	c.sendRequest(http.MethodPut, formatTarget("key")+"?ttl=1000", "value", `X-Metadata: {}`, "Content-Type: text/x-old").requireHead()
	c.putKey("key", "value").requireHead()
	replaced := c.getKey("key").header
	require.Empty(c.t, replaced.Get("X-Metadata")+replaced.Get("X-Expires-At"))
	require.NotEqual(c.t, "text/x-old", replaced.Get("Content-Type"))
}

func checkInvalidAttributes(c client) {
	original := c.putKey("key", "original").requireHead()
	for header, parts := range map[string][]string{
		`X-Metadata: {"a":`:                               {"X-Metadata"},
		`X-Metadata: {} {}`:                               {"X-Metadata", "{} {}"},
		"X-Metadata: \"\xff\"":                            {"X-Metadata"},
		`X-Metadata: "` + strings.Repeat("a", 1023) + `"`: {"X-Metadata", "1025", "1024"},
		"Content-Type: x/" + strings.Repeat("y", 255):     {"Content-Type", "257", "256"},
		"If-Match: one two":                               {"If-Match", "one two"},
	} {
		c.putKey("key", "changed", header).requireError(http.StatusBadRequest, parts...)
	}
	past := strconv.FormatInt(time.Now().Unix()-10, 10)
	for _, parameter := range [][2]string{
		{"ttl", "0"}, {"ttl", "-1"}, {"ttl", "1.5"}, {"ttl", "soon"}, {"ttl", ""}, {"ttl", "9223372036854775807"}, {"ttl", "99999999999999999999"},
		{"expires_at", "0"}, {"expires_at", past}, {"expires_at", "tomorrow"}, {"expires_at", "9223372036854775807"},
	} {
		c.sendRequest(http.MethodPut, formatTarget("key")+"?"+parameter[0]+"="+parameter[1], "changed").requireError(http.StatusBadRequest, parameter[0], parameter[1])
	}
	require.Equal(c.t, original.formatETag(), c.getKey("key").requireValue("original").header.Get("ETag"))
}

func checkExpiry(c client) {
	start := time.Now().Unix()
	for _, query := range []string{"ttl=3600", fmt.Sprintf("expires_at=%d", start+3600)} {
		expiresAt := c.sendRequest(http.MethodPut, formatTarget("later")+"?"+query, "value").requireHead().ExpiresAt
		require.NotNil(c.t, expiresAt)
		require.GreaterOrEqual(c.t, *expiresAt, start+3599)
		require.LessOrEqual(c.t, *expiresAt, time.Now().Unix()+3601)
		require.Equal(c.t, strconv.FormatInt(*expiresAt, 10), c.getKey("later").header.Get("X-Expires-At"))
		require.Equal(c.t, expiresAt, c.listPage("").Keys[0].ExpiresAt)
	}
	require.Equal(c.t, start+3600, *c.listPage("").Keys[0].ExpiresAt)

	c.sendRequest(http.MethodPut, formatTarget("replaced")+"?ttl=1", "old").requireHead()
	c.putKey("replaced", "new").requireHead()
	expired := c.sendRequest(http.MethodPut, formatTarget("expired")+"?ttl=1", "value").requireHead()
	time.Sleep(time.Until(time.Unix(*expired.ExpiresAt+1, 0)))
	require.Equal(c.t, []string{"later", "replaced"}, c.scanKeys("limit=1"))
	c.getKey("expired").requireError(http.StatusNotFound)
	c.getKey("replaced").requireValue("new")
	c.putKey("expired", "value", "If-Match: "+expired.formatETag()).requireError(http.StatusPreconditionFailed)
	require.Greater(c.t, c.putKey("expired", "value", "If-None-Match: *").requireHead().Version, expired.Version)
}

func checkRanges(c client) {
	for _, size := range []int{10, 3 << 20} {
		value := makeValue(size)
		written := c.putKey("key", value).requireHead()
		for header, span := range map[string][2]int{
			"0-0": {0, 0}, "2-5": {2, 5}, "7-": {7, size - 1}, "-3": {size - 3, size - 1}, "4-99999999": {4, size - 1}, "-99999999": {0, size - 1},
		} {
			partial := c.selectGateway(1).getKey("key", "Range: bytes="+header).requireStatus(http.StatusPartialContent)
			require.True(c.t, value[span[0]:span[1]+1] == partial.body, "range %s", header)
			require.Equal(c.t, fmt.Sprintf("bytes %d-%d/%d", span[0], span[1], size), partial.header.Get("Content-Range"))
			require.Equal(c.t, written.formatETag(), partial.header.Get("ETag"))
			require.Equal(c.t, "sandbox", partial.header.Get("Content-Security-Policy"))
		}
		beyond := c.getKey("key", fmt.Sprintf("Range: bytes=%d-", size))
		beyond.requireError(http.StatusRequestedRangeNotSatisfiable, "Range", strconv.Itoa(size))
		require.Equal(c.t, fmt.Sprintf("bytes */%d", size), beyond.header.Get("Content-Range"))
		c.getKey("key", "Range: bytes=0-0", `If-Range: "0"`).requireValue(value)
	}
	c.putKey("empty", "").requireHead()
	c.getKey("empty", "Range: bytes=0-0").requireError(http.StatusRequestedRangeNotSatisfiable)
	c.getKey("absent", "Range: bytes=0-0").requireError(http.StatusNotFound)
}
