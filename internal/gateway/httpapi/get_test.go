package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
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
