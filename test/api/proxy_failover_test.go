package api_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

func TestGetsReturnTheAffinity(t *testing.T) {
	n := createNamespace(t)
	require.Eventually(t, func() bool {
		return n.callNative(t, 200, "PUT", "/key", "", affinity.RequestHeader, "1").header.Get(affinity.ResponseHeader) != ""
	}, waitTimeout, pollInterval)
	require.Eventually(t, func() bool {
		return n.callNative(t, 200, "GET", "/key", "", affinity.RequestHeader, "1").header.Get(affinity.ResponseHeader) != "" &&
			n.call(t, 200, "GET", "/values/key", "", affinity.RequestHeader, "1").header.Get(affinity.ResponseHeader) != ""
	}, waitTimeout, pollInterval)
	require.Empty(t, n.callNative(t, 200, "GET", "/key", "").header.Get(affinity.ResponseHeader))
}

func TestNginxPassesTheRefusalOfAnUpload(t *testing.T) {
	proxy, value := startProxy(t, "nginx.conf", findFreeAddress(t), description.Gateways[0]), strings.Repeat("v", 1<<20)
	for attemptCount, responseCount := 0, 0; responseCount < 50; attemptCount++ {
		require.Less(t, attemptCount, 100)
		received, err := proxy.startRequest(newRequest(t, "unknown", "PUT", "/v1/keys/key", value))
		if errors.Is(err, net.ErrClosed) {
			continue // The client has closed its own connection after an early response, and reports its write instead.
		}
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		require.Equal(t, http.StatusUnauthorized, received.StatusCode)
		responseCount++
	}
}

// nginx does not remove the file of a Unix socket that a crash has left.
func TestNginxListensOnNoUnixSocket(t *testing.T) {
	configuration, err := os.ReadFile("../../deploy/nginx.conf")
	require.NoError(t, err)
	require.NotContains(t, string(configuration), "listen unix:")
}

func TestHAProxyLeavesAPreferredGatewayThatFails(t *testing.T) {
	startGateway := func(putStatus int) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set(affinity.ResponseHeader, "100/1"); request.Method == http.MethodPut {
				writer.WriteHeader(putStatus)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	proxy := startProxy(t, "haproxy.cfg", startGateway(503).Listener.Addr().String(), startGateway(200).URL)
	proxy.call(200, "token", "GET", "/v1/keys/key", "")
	proxy.call(503, "token", "PUT", "/v1/keys/key", "")
	var statuses []int
	for range 4 {
		received, err := proxy.startRequest(newRequest(t, "token", "PUT", "/v1/keys/key", ""))
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		statuses = append(statuses, received.StatusCode)
	}
	require.Contains(t, statuses, 200)
}
