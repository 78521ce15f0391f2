package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/gatewaytest"
)

// With the race detector, a buffer that was recycled before its response was written is sent as zeros.
func TestFetchedValueOutlivesItsResponseAndItsBuffer(t *testing.T) {
	for _, length := range []int{10, len(gatewaytest.Value)} {
		connection := connectToNewServer(t)
		responses := bufio.NewReader(connection)
		for _, source := range []string{"storage node", "cache"} {
			_, err := fmt.Fprintf(connection, "GET /v1/keys/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nRange: bytes=0-%d\r\n\r\n",
				gatewaytest.ValueKey, gatewaytest.Tenants[0], length-1)
			require.NoError(t, err)
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			value, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.True(t, bytes.Equal(gatewaytest.Value[:length], value), "%d bytes from the %s start with %.100q", length, source, value)
		}
	}
}

func TestTargetWithFragmentIsRefused(t *testing.T) {
	_, address := startServer(t)
	for _, target := range []string{"/v1/keys?prefix=user#1", "/v1/key?key=a#b", "/v1/keys/a?from_key=b#c", "/v1/keys/a#b", "http://test/v1/keys/a#b"} {
		require.Regexp(t, "(?s)^HTTP/1.1 400.*contains #", readResponse(t, sendRequest(t, address, "GET "+target, "\r\n")), target)
	}
}

func TestTargetNamesItsKeyWithoutNormalization(t *testing.T) {
	_, address := startServer(t)
	for _, prefix := range []string{"", "http://test"} {
		for _, key := range []string{"a//b", "a/../b", "a/http://b/c"} {
			require.Contains(t, readResponse(t, sendRequest(t, address, "HEAD "+prefix+"/v1/keys/"+key, "\r\n")), key+"\r\n")
		}
	}
}

// The requests share their messages, and each loses its header while it waits for its lookup.
func TestPipelinedGetsKeepTheirOwnOptions(t *testing.T) {
	tests := []struct {
		method, fields   string
		status           int
		expectedResponse string
	}{
		{http.MethodGet, "Range: bytes=1-3\r\n", http.StatusPartialContent, "\r\n\r\n123"},
		{http.MethodHead, "X-Server-Timing: 1\r\n", http.StatusOK, "Server-Timing: "},
		{http.MethodGet, "Range: bytes=1-3\r\nIf-Range: \"2\"\r\n", http.StatusOK, "Content-Length: 60000"},
		{http.MethodGet, "If-None-Match: \"1\"\r\n", http.StatusNotModified, `Etag: "1"`},
		{http.MethodGet, "If-Match: \"7\"\r\n", http.StatusPreconditionFailed, `If-Match is \"7\"`},
		{http.MethodGet, "Range: bytes=60000-\r\n", http.StatusRequestedRangeNotSatisfiable, "bytes=60000-"},
		{http.MethodGet, "Connection: close\r\n", http.StatusOK, "Connection: close"},
	}
	var requests []byte
	for _, test := range tests {
		requests = fmt.Appendf(requests, "%s /v1/keys/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n",
			test.method, gatewaytest.ValueKey, gatewaytest.Tenants[0], test.fields)
	}
	connection := connectToNewServer(t)
	_, err := connection.Write(requests)
	require.NoError(t, err)
	responses := bufio.NewReader(connection)
	for _, test := range tests {
		response, err := http.ReadResponse(responses, &http.Request{Method: test.method})
		require.NoError(t, err)
		text, err := httputil.DumpResponse(response, true)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, test.status, response.StatusCode, test.fields)
		require.Contains(t, string(text), test.expectedResponse)
		require.Equal(t, test.method == http.MethodHead, response.Header.Get("Server-Timing") != "", test.fields)
	}
}
