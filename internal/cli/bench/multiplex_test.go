package bench

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/encoding/stream/streamtest"
)

func TestMultiplexedRunChecksAnswersOfStreams(t *testing.T) {
	var streamedCount atomic.Int64
	gateway := startFakeGateway(t)
	server := httptest.NewServer(streamtest.AddRoute(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Proto == stream.Protocol {
			streamedCount.Add(1)
		}
		gateway.ServeHTTP(writer, request)
	})))
	t.Cleanup(server.Close)
	options := newTestOptions(gateway)
	options.Endpoints, options.IsMultiplexed = []string{server.URL}, true
	options.Workload.TTLFraction, options.Workload.TTLSeconds = 0.3, []int{1, 2}
	m := requireCleanRun(t, options).Measurements[0]
	require.Zero(t, m.ErrorCount)
	require.GreaterOrEqual(t, streamedCount.Load(), m.CorrectCount)

	gateway.setFaults(flipLastBit(1))
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.NotEmpty(t, report.WrongAnswerExamples)
}

func TestMultiplexedRunUsesHTTPWithoutTheRoute(t *testing.T) {
	options := newTestOptions(startFakeGateway(t))
	options.IsMultiplexed = true
	require.Zero(t, requireCleanRun(t, options).Measurements[0].ErrorCount)
}
