package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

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

func TestOnlyAnUnconditionalGetOfAValueNeedsItEarly(t *testing.T) {
	const namespacePath = "/client/v4/accounts/a/storage/kv/namespaces/n"
	for request, expected := range map[string]bool{
		"GET /v1/keys/k HTTP/1.1":                         true,
		"GET /v1/key?key=k HTTP/1.1":                      true,
		"GET " + namespacePath + "/values/k HTTP/1.1":     true,
		"GET " + namespacePath + "/metadata/k HTTP/1.1":   false,
		"HEAD /v1/keys/k HTTP/1.1":                        false,
		"GET /v1/keys/k HTTP/1.1\r\nIf-None-Match: \"1\"": false,
		"GET /v1/keys/k HTTP/1.1\r\nIf-Match: \"1\"":      false,
	} {
		var header fasthttp.RequestHeader
		require.NoError(t, header.Read(bufio.NewReader(bytes.NewBufferString(request+"\r\nHost: test\r\n\r\n"))))
		key, needsValue := findReadKey(&header)
		require.Equal(t, "k", string(key), request)
		require.Equal(t, expected, needsValue, request)
	}
}
