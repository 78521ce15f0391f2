package bench

import (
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
