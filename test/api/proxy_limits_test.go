package api_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProxiesPassManyHeaderFields(t *testing.T) {
	var headers []string
	for index := range 120 {
		headers = append(headers, fmt.Sprint("X-Field-", index), "1")
	}
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(_ *testing.T, proxy httpsEndpoint) {
		proxy.call(200, "", "GET", "/healthz", "", headers...)
	})
}

// nginx has no health check, so each idle connection to a paused gateway would fail another attempt.
func TestNginxClosesAnIdleConnectionToAGateway(t *testing.T) {
	const defaultIdleTimeout = time.Minute
	closed, markClosed := context.WithCancel(t.Context())
	defer markClosed()
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	gateway.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			markClosed()
		}
	}
	gateway.Start()
	t.Cleanup(gateway.Close)
	startProxy(t, "nginx.conf", findFreeAddress(t), gateway.URL)
	select {
	case <-closed.Done():
	case <-time.After(defaultIdleTimeout * 3 / 4):
		require.Fail(t, "the idle connection is still open")
	}
}
