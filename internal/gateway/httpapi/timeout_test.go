package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/gatewaytest"
)

func TestTimeoutHeaderIsCheckedAndApplied(t *testing.T) {
	_, address := startServer(t)
	for value, expected := range map[string]string{
		"60000":                   "^HTTP/1.1 200",
		"99999999999999999999999": "^HTTP/1.1 200",
		"0":                       "(?s)^HTTP/1.1 503.*request_expired",
		"-1":                      "(?s)^HTTP/1.1 400.*timeout_invalid",
		"1.5s":                    "(?s)^HTTP/1.1 400.*timeout_invalid",
	} {
		connection := sendRequest(t, address, "GET /v1/keys/"+gatewaytest.ValueKey, "X-Timeout-Ms: "+value+"\r\n\r\n")
		require.Regexp(t, expected, readResponse(t, connection), value)
	}
}
