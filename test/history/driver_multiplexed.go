package history

import (
	"bytes"
	"io"
	"net/http"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/test/batchclient"
)

// BatchDriver is NativeDriver with every operation that fits a frame sent through POST /v1/batch.
type BatchDriver struct{ NativeDriver }

// StreamDriver is NativeDriver with all tenants' requests sent over one stream to each gateway.
type StreamDriver struct{ NativeDriver }

// selectHTTPClient returns the client for the requests of driver.
func selectHTTPClient(driver Driver, base *http.Client) *http.Client {
	switch driver.(type) {
	case BatchDriver:
		return &http.Client{Transport: batchclient.NewTransport(base.Transport, 0), CheckRedirect: base.CheckRedirect}
	case StreamDriver:
		return &http.Client{Transport: NewStreamTransport(base.Transport), CheckRedirect: base.CheckRedirect}
	}
	return base
}

// StreamTransport is an http.RoundTripper that sends each request over a stream, if it gets one.
type StreamTransport struct{ *stream.Transport }

// NewStreamTransport opens its streams through base.
func NewStreamTransport(base http.RoundTripper) StreamTransport {
	return StreamTransport{stream.NewTransport(base, 0)}
}

// RoundTrip implements http.RoundTripper.
func (t StreamTransport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	exchange := stream.Exchange{BaseURL: request.URL.Scheme + "://" + request.URL.Host, Target: request.URL.RequestURI()}
	if request.Body != nil && request.Body != http.NoBody {
		defer request.Body.Close()
		if exchange.Body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
		request = request.WithContext(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(exchange.Body))
	}
	return t.Send(request, exchange)
}
