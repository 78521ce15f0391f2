package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validTraceParent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"

func TestRequestIDAndTraceParentAreRepeatedAndLogged(t *testing.T) {
	n, sender := createNamespace(t), newStreamSender(t, httpClient.Transport, description.Gateways[0])
	for _, method := range []string{"PUT", "GET"} {
		headers := []string{"x-request-id", "caller-" + method, "traceparent", validTraceParent}
		for _, received := range []response{
			requireStatus(t, 200, newRequest(t, n.Token, method, "/v1/keys/k", "", headers...)), sender.send(n.Token, method, "/v1/keys/k", "", headers...),
		} {
			require.Equal(t, []string{"caller-" + method}, received.header.Values("X-Request-Id"))
			require.Equal(t, validTraceParent, received.header.Get("Traceparent"))
		}
	}
	requireStatus(t, 503, newRequest(t, n.Token, "PUT", "/v1/keys/k", "", "X-Timeout-Ms", "0", "X-Request-Id", n.Name, "traceparent", validTraceParent))
	requireLogRecord(t, `"request_id":"`+n.Name+`".*"traceparent":"`+validTraceParent)

	for _, headers := range [][]string{
		nil,
		{"X-Request-Id", strings.Repeat("a", 129), "traceparent", validTraceParent + "-00"},
		{"X-Request-Id", `a "b"`, "traceparent", "ff" + validTraceParent[2:]},
		{"X-Request-Id", "", "traceparent", "00-" + strings.Repeat("0", 32) + "-0123456789abcdef-01"},
	} {
		received := requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/keys/k", "", headers...))
		require.Regexp(t, "^[0-9a-f]{16}$", received.header.Get("X-Request-Id"))
		require.Empty(t, received.header.Get("Traceparent"))
	}
}
