package bench

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/batch"
)

// startBatchServer serves gateway with the batch route, and counts the frames that it receives.
func startBatchServer(t *testing.T, gateway *fakeGateway, frameCount *atomic.Int64) (url string) {
	t.Helper()
	routes := http.NewServeMux()
	routes.Handle("/", gateway)
	routes.HandleFunc(batch.Path, func(writer http.ResponseWriter, parent *http.Request) {
		content, _ := io.ReadAll(parent.Body)
		frames, err := batch.SplitFrames(content)
		assert.NoError(t, err)
		frameCount.Add(int64(len(frames)))
		for _, frame := range frames {
			startLine := strings.Fields(string(frame.Header))
			request, response := httptest.NewRequest(startLine[0], startLine[1], bytes.NewReader(frame.Body)), httptest.NewRecorder()
			request.Header = parent.Header
			if gateway.ServeHTTP(response, request); response.Body.Len() > batch.MaxValueBytes {
				response.Code, response.Body = http.StatusMisdirectedRequest, new(bytes.Buffer)
			}
			header := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d \r\n", response.Code))
			_ = response.Header().Write(header)
			_, _ = writer.Write(batch.AppendFrame(nil, batch.Frame{ID: frame.ID, Header: header.Bytes(), Body: response.Body.Bytes()}))
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func TestMultiplexedRunChecksAnswersOfBatches(t *testing.T) {
	var frameCount atomic.Int64
	gateway := startFakeGateway(t)
	options := newTestOptions(gateway)
	options.Endpoints, options.IsMultiplexed = []string{startBatchServer(t, gateway, &frameCount)}, true
	options.Workload.TTLFraction, options.Workload.TTLSeconds = 0.3, []int{1, 2}
	m := requireCleanRun(t, options).Measurements[0]
	require.Zero(t, m.ErrorCount)
	require.Greater(t, frameCount.Load(), m.CorrectCount/2)

	gateway.setFaults(flipLastBit(1))
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.NotEmpty(t, report.WrongAnswerExamples)
}
