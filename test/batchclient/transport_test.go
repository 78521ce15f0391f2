package batchclient_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/test/batchclient"
)

// fakeGateway lets the test answer each request.
type fakeGateway chan receivedRequest

type receivedRequest struct {
	*http.Request
	responses chan *http.Response
}

func (g fakeGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	received := receivedRequest{request, make(chan *http.Response)}
	g <- received
	select {
	case response := <-received.responses:
		return response, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func (r receivedRequest) sendResponse(status int, content io.Reader) {
	r.responses <- &http.Response{StatusCode: status, Body: io.NopCloser(content)}
}

// callResult has status 0 after an error.
type callResult struct{ status, connectionCount int }

func startPut(ctx context.Context, transport http.RoundTripper, value string) <-chan callResult {
	results := make(chan callResult, 1)
	go func() {
		var result callResult
		ctx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { result.connectionCount++ }})
		request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "http://gateway/base/v1/keys/k", strings.NewReader(value))
		if response, err := transport.RoundTrip(request); err == nil && response.Body.Close() == nil {
			result.status = response.StatusCode
		}
		results <- result
	}()
	synctest.Wait()
	return results
}

func TestLoneCallsAndLargeValuesAreSentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := make(fakeGateway, 3)
		transport := batchclient.NewTransport(gateway, 1)
		for _, value := range []string{"lone", "queued", strings.Repeat("x", batch.MaxValueBytes+1)} {
			startPut(t.Context(), transport, value)
		}
		require.Len(t, gateway, 2)
		for _, expected := range []string{"/base/v1/keys/k", "/base/v1/keys/k", "/base/v1/batch"} {
			require.Equal(t, expected, (<-gateway).URL.Path)
		}
	})
}

func TestCallsOfABatchEndIndependently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := make(fakeGateway, 1)
		transport := batchclient.NewTransport(gateway, 0)
		ctx, cancel := context.WithCancel(t.Context())
		truncated, canceled, answered := startPut(t.Context(), transport, "a"), startPut(ctx, transport, "b"), startPut(t.Context(), transport, "c")
		reader, writer := io.Pipe()
		(<-gateway).sendResponse(200, reader)
		cancel()
		require.Equal(t, callResult{0, 1}, <-canceled)
		header := []byte("HTTP/1.1 200 OK\r\n")
		_, _ = writer.Write(batch.AppendFrame(nil, batch.Frame{ID: 2, Header: header}))
		require.Equal(t, callResult{200, 1}, <-answered)
		last := batch.AppendFrame(nil, batch.Frame{Header: header, Body: []byte("body")})
		_, _ = writer.Write(last[:len(last)-1])
		require.NoError(t, writer.Close())
		require.Equal(t, callResult{0, 1}, <-truncated)
		require.Empty(t, gateway)
	})
}

func TestOnlyARefusedBatchIsRepeatedAsSingleRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := make(fakeGateway, 1)
		transport := batchclient.NewTransport(gateway, 0)
		results := startPut(t.Context(), transport, "value")
		(<-gateway).sendResponse(502, http.NoBody)
		require.Equal(t, callResult{502, 1}, <-results)

		results = startPut(t.Context(), transport, "value")
		(<-gateway).sendResponse(403, http.NoBody)
		single := <-gateway
		content, err := io.ReadAll(single.Body)
		require.NoError(t, err)
		require.Equal(t, "value", string(content))
		single.sendResponse(200, http.NoBody)
		require.Equal(t, callResult{200, 1}, <-results)
	})
}
