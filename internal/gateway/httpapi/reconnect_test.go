package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The fake control node answers no list.
func TestUnavailableGatewayMakesItsClientReconnect(t *testing.T) {
	t.Parallel()
	_, address := startServer(t)
	require.Regexp(t, "(?s)^HTTP/1.1 503.*Connection: close", readResponse(t, sendRequest(t, address, "GET /v1/keys", "\r\n")))
	require.NotContains(t, readResponse(t, sendRequest(t, address, "GET /v1/keys?limit=0", "\r\n")), "Connection: close")
}
