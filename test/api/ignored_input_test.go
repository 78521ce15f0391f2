package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sendRawRequest returns the response's status, and closes connection. rest follows the host and the token.
func sendRawRequest(t *testing.T, connection net.Conn, token, requestLine, rest string) int {
	t.Helper()
	defer connection.Close()
	_, err := fmt.Fprintf(connection, "%s\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s", requestLine, token, rest)
	require.NoError(t, err)
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer received.Body.Close()
	return received.StatusCode
}

func TestPutsRefuseInputThatTheyWouldDrop(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "kept")
	const sized, chunked = "Content-Length: 1\r\n\r\nv", "Transfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n"
	for _, path := range []string{"/v1/keys/key", "/client/v4/accounts/a/storage/kv/namespaces/" + n.Name + "/values/key"} {
		for _, rest := range []string{
			"Content-Encoding: gzip\r\n" + sized,
			"If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT\r\n" + sized,
			"Content-Digest: unixsum=:AAAA:\r\n" + sized,
			"Idempotency-Key: a\r\nIdempotency-Key: b\r\n" + sized,
			"Trailer: content-digest\r\n" + chunked + "\r\n",
			chunked + "Content-Digest: sha-256=:AAAA:\r\n\r\n",
			chunked + "x-content-hash: 00\r\n\r\n",
		} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
			require.NoError(t, err)
			assert.Equal(t, 400, sendRawRequest(t, connection, n.Token, "PUT "+path+" HTTP/1.1", rest), "%s %q", path, rest)
		}
	}
	require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
}

func TestWritesWithoutABodyRefuseATrailer(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "kept")
	sendWrite := func(requestLine, rest string) int {
		connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
		require.NoError(t, err)
		return sendRawRequest(t, connection, n.Token, requestLine+" HTTP/1.1", rest)
	}
	const chunked = "Transfer-Encoding: chunked\r\n\r\n0\r\n"
	for _, path := range []string{"/v1/keys/key", "/client/v4/accounts/a/storage/kv/namespaces/" + n.Name + "/values/key"} {
		for _, method := range []string{"PUT ", "DELETE "} {
			for _, rest := range []string{"Trailer: If-Match\r\n\r\n", "Trailer: If-Match\r\nContent-Length: 0\r\n\r\n", chunked + "If-Match: \"999\"\r\n\r\n"} {
				assert.Equal(t, 400, sendWrite(method+path, rest), "%s%s %q", method, path, rest)
			}
		}
	}
	require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
	require.Equal(t, 204, sendWrite("DELETE /v1/keys/key", chunked+"\r\n"))
}

func TestKeyWithAnUnescapedFinalQuestionMarkIsRefused(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "kept")
	for _, method := range []string{"PUT", "GET", "DELETE"} {
		n.call(t, 400, method, "/values/key?&", "")
		n.call(t, 400, method, "/values/key?", "")
	}
	n.callNative(t, 200, "GET", "/key?", "")
	require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
}

func TestBulkPutRefusesOnlyAnUnknownMemberThatMatters(t *testing.T) {
	n := createNamespace(t)
	require.Contains(t, string(n.call(t, 400, "PUT", "/bulk", `[{"key":"key","value":"v","expirationTtl":60}]`).body), "expirationTtl")
	require.Contains(t, string(n.call(t, 400, "PUT", "/bulk", `[{"key":"key","flags":0,"value":"ODA4MA=="}]`).body), "--format consul")
	n.callNative(t, 404, "GET", "/key", "")
	response := n.call(t, 200, "PUT", "/bulk", `[{"key":"key","value":"1","note":"x"},{"key":"other","value":"2","note":"y"}]`)
	require.Contains(t, string(response.body), `"messages":[{"code":10001,"message":"ignoring the unknown field \"note\""}]`)
	require.Equal(t, "1", string(n.callNative(t, 200, "GET", "/key", "").body))
}

func TestPutChecksEachKindOfDigest(t *testing.T) {
	n := createNamespace(t)
	for name, digestOfEmpty := range map[string]string{
		"Content-MD5":    "1B2M2Y8AsgTpgAmY7PhCfg==",
		"Content-Digest": "sha-512=:z4PhNX7vuL3xVChQ1m2AB9Yg5AULVxXcg/SpIdNs6c5H0NE8XYXysP+DGNKHfuwvY7kxvUdBeoGlODJ6+SfaPg==:",
		"Repr-Digest":    "sha-256=:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=:",
		"Digest":         "SHA-256=47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",
	} {
		n.callNative(t, 200, "PUT", "/key", "", name, digestOfEmpty)
		n.callNative(t, 400, "PUT", "/key", "damaged", name, digestOfEmpty)
		n.call(t, 400, "PUT", "/values/key", "damaged", name, digestOfEmpty)
		require.Empty(t, n.callNative(t, 200, "GET", "/key", "").body)
	}
}

func TestNullMetadataMeansNone(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/source", "", "X-Metadata", "1")
	for method, target := range map[string]string{"PUT": "/key", "POST": "/key?from_key=source"} {
		n.callNative(t, 200, method, target, "", "X-Metadata", "null")
		require.Empty(t, n.callNative(t, 200, "GET", "/key", "").header.Values("X-Metadata"), method)
	}
}

func TestRangeMayExceed64Bits(t *testing.T) {
	n, position := createNamespace(t), strings.Repeat("9", 30)
	n.callNative(t, 200, "PUT", "/key", "value")
	require.Equal(t, "alue", string(n.callNative(t, 206, "GET", "/key", "", "Range", "bytes=1-"+position).body))
	require.Equal(t, "value", string(n.callNative(t, 206, "GET", "/key", "", "Range", "bytes=-"+position).body))
	n.callNative(t, 416, "GET", "/key", "", "Range", "bytes="+position+"-")
}

func TestProxiesRefuseAPutOfUnknownLength(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		n := createNamespace(t)
		sendPut := func(version, rest string) int {
			connection, err := tls.Dial("tcp", proxy.address, proxy.client.Transport.(*http.Transport).TLSClientConfig)
			require.NoError(t, err)
			return sendRawRequest(t, connection, n.Token, "PUT /v1/keys/key "+version, rest)
		}
		require.Equal(t, 200, sendPut("HTTP/1.0", "Content-Length: 4\r\n\r\nkept"))
		for _, version := range []string{"HTTP/1.0", "HTTP/1.00", "HTTP/1.0 "} {
			assert.Equal(t, 400, sendPut(version, "\r\nother"), "version=%q", version)
		}
		require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
	})
}

func TestProxiesApplyNoWriteWithAnUnannouncedTrailer(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		n := createNamespace(t)
		n.callNative(t, 200, "PUT", "/key", "kept")
		for method, chunks := range map[string]string{"PUT": "1\r\nv\r\n", "DELETE": ""} {
			for _, trailer := range []string{"Content-Digest: sha-256=:AAAA:", `If-Match: "999999"`} {
				connection, err := tls.Dial("tcp", proxy.address, proxy.client.Transport.(*http.Transport).TLSClientConfig)
				require.NoError(t, err)
				rest := "Transfer-Encoding: chunked\r\n\r\n" + chunks + "0\r\n" + trailer + "\r\n\r\n"
				assert.Contains(t, []int{400, 411}, sendRawRequest(t, connection, n.Token, method+" /v1/keys/key HTTP/1.1", rest), "%s %s", method, trailer)
			}
		}
		require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
	})
}

// Unlike HTTP/1.1, HTTP/2 permits a trailer after a body with a length, which a proxy cannot forward.
func TestProxiesDoNotOfferHTTP2(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		config := proxy.client.Transport.(*http.Transport).TLSClientConfig.Clone()
		config.NextProtos = []string{"h2", "http/1.1"}
		connection, err := tls.Dial("tcp", proxy.address, config)
		require.NoError(t, err)
		defer connection.Close()
		require.Equal(t, "http/1.1", connection.ConnectionState().NegotiatedProtocol)
	})
}
