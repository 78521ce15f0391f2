package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

func TestRunWithAffinityUsesThePreferredGateway(t *testing.T) {
	gateway := startFakeGateway(t)
	options, requestCounts := newTestOptions(gateway), map[string]*atomic.Int64{}
	options.Endpoints, options.UsesAffinity = nil, true
	for range 3 {
		requestCount := new(atomic.Int64)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(affinity.RequestHeader) != "" {
				writer.Header().Set(affinity.ResponseHeader, "65535/1")
			} else if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/keys") {
				requestCount.Add(1)
			}
			gateway.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		options.Endpoints, requestCounts[server.URL] = append(options.Endpoints, server.URL), requestCount
	}
	require.Zero(t, requireCleanRun(t, options).Measurements[0].ErrorCount)
	for url, requestCount := range requestCounts {
		require.Equal(t, url == slices.Max(options.Endpoints), requestCount.Load() > 0)
	}
}

// startListeners returns a session whose gateways complete handshakes and never answer.
func startListeners(t *testing.T, gatewayCount, connectionCount int) (*session, map[string]net.Listener) {
	t.Helper()
	options, listeners := newTestOptions(&fakeGateway{}), map[string]net.Listener{}
	options.Endpoints, options.ConnectionCount = nil, connectionCount
	for range gatewayCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners[listener.Addr().String()] = listener
		options.Endpoints = append(options.Endpoints, "http://"+listener.Addr().String())
	}
	s, err := newSession(&options)
	require.NoError(t, err)
	t.Cleanup(s.closeConnections)
	return s, listeners
}

// countAcquisitions lets every worker hold a connection for a tenant that prefers one gateway, and counts them by gateway.
func countAcquisitions(t *testing.T, s *session, preferredIndex int, now int64) (counts []int) {
	t.Helper()
	var preference affinity.Preference
	width := uint32(affinity.PositionCount / len(s.pools))
	for index, w := range s.workers {
		preference.RecordRange(affinity.Range{Start: uint32(preferredIndex)*width + uint32(index), Width: 1})
		require.NoError(t, w.acquireConnection(&preference, "", now))
	}
	for index := range s.pools {
		counts = append(counts, s.pools[index].busyCount)
	}
	for _, w := range s.workers {
		w.releaseConnection()
	}
	return counts
}

func TestGatewaysThatStallInTurnHoldOnlyTwiceTheirShareOfConnections(t *testing.T) {
	s, _ := startListeners(t, 8, 256)
	for index := range s.pools {
		require.Equal(t, 64, countAcquisitions(t, s, index, s.clock.getTime())[index])
	}
	for index := range s.pools {
		require.Len(t, s.pools[index].idle, 64)
	}
}

func TestRequestsOfAStoppedGatewaySpreadAndReturnAfterItsRestart(t *testing.T) {
	s, listeners := startListeners(t, 4, 120)
	require.NoError(t, listeners[s.endpoints[0].address].Close())
	require.Equal(t, []int{0, 40, 40, 40}, countAcquisitions(t, s, 0, s.clock.getTime()))

	listener, err := net.Listen("tcp", s.endpoints[0].address)
	require.NoError(t, err)
	defer listener.Close()
	require.Equal(t, []int{60, 20, 20, 20}, countAcquisitions(t, s, 0, s.clock.getTime()+int64(avoidanceDuration)))
}
