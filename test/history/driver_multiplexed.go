package history

import (
	"net/http"
	"strings"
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

// MixedDriver is StreamDriver for the endpoints from ConvertToStreamEndpoints, and NativeDriver for the others.
type MixedDriver StreamDriver

const streamScheme = "stream"

// ConvertToStreamEndpoints takes endpoints of plain HTTP.
func ConvertToStreamEndpoints(endpoints []string) (converted []string) {
	for _, endpoint := range endpoints {
		converted = append(converted, streamScheme+strings.TrimPrefix(endpoint, "http"))
	}
	return converted
}

type mixedTransport struct{ plain, streamed http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t mixedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != streamScheme {
		return t.plain.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.URL.Scheme = "http"
	return t.streamed.RoundTrip(request)
}

// selectHTTPClient returns the client for the requests of driver.
func selectHTTPClient(driver Driver, base *http.Client) *http.Client {
	switch driver := driver.(type) {
	case BatchDriver:
		return &http.Client{Transport: batchclient.NewTransport(base.Transport, 0), CheckRedirect: base.CheckRedirect}
	case StreamDriver:
		return &http.Client{Transport: streamTransport{stream.NewTransport(base.Transport, 0), driver.StreamedCount}, CheckRedirect: base.CheckRedirect}
	case MixedDriver:
		return &http.Client{Transport: mixedTransport{base.Transport, selectHTTPClient(StreamDriver(driver), base).Transport}, CheckRedirect: base.CheckRedirect}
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
