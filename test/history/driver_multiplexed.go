package history

import (
	"net/http"
	"sync/atomic"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/test/batchclient"
)

// BatchDriver is NativeDriver with every operation that fits a frame sent through POST /v1/batch.
type BatchDriver struct{ NativeDriver }

// StreamDriver is NativeDriver with all tenants' requests sent over one stream to each gateway.
type StreamDriver struct {
	NativeDriver
	// StreamedCount, unless nil, counts the responses of streams. Where a gateway opens none, the driver uses HTTP.
	StreamedCount *atomic.Int64
}

// selectHTTPClient returns the client for the requests of driver.
func selectHTTPClient(driver Driver, base *http.Client) *http.Client {
	switch driver := driver.(type) {
	case BatchDriver:
		return &http.Client{Transport: batchclient.NewTransport(base.Transport, 0), CheckRedirect: base.CheckRedirect}
	case StreamDriver:
		return &http.Client{Transport: streamTransport{stream.NewTransport(base.Transport, 0), driver.StreamedCount}, CheckRedirect: base.CheckRedirect}
	}
	return base
}

type streamTransport struct {
	*stream.Transport
	streamedCount *atomic.Int64
}

// RoundTrip implements http.RoundTripper.
func (t streamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := batchclient.SendOnStream(t.Transport, request)
	if err == nil && response.Proto == stream.Protocol && t.streamedCount != nil {
		t.streamedCount.Add(1)
	}
	return response, err
}
