package history

import (
	"bytes"
	"io"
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
func (t streamTransport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	exchange := stream.Exchange{BaseURL: request.URL.Scheme + "://" + request.URL.Host, Target: request.URL.RequestURI()}
	if request.Body != nil && request.Body != http.NoBody {
		defer request.Body.Close()
		if exchange.Body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
		request = request.WithContext(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(exchange.Body))
	}
	response, err := t.Send(request, exchange)
	if err == nil && response.Proto == stream.Protocol && t.streamedCount != nil {
		t.streamedCount.Add(1)
	}
	return response, err
}
