package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/http/httpguts"
)

// Transport sends HTTP requests over one stream to each gateway, and over plain HTTP where it gets none.
type Transport struct {
	base        http.RoundTripper
	directLimit int32
	gateways    sync.Map // of *gateway, by base URL
}

type gateway struct {
	*Dialer
	// earlyRequestCount counts the requests in flight that found no stream. Those that wait for the upgrade count too,
	// because it may take a direct request's connection, and the next direct request would then open another.
	earlyRequestCount atomic.Int32
}

// NewTransport returns a transport that opens a stream only once directLimit requests to its gateway are in flight, so
// that a program with few requests does not wait for an upgrade.
func NewTransport(base http.RoundTripper, directLimit int) *Transport {
	return &Transport{base: base, directLimit: int32(directLimit)}
}

// Close retires the streams.
func (t *Transport) Close() {
	for _, open := range t.gateways.Range {
		open.(*gateway).Close()
	}
}

// Exchange is one request. If it was streamed, it may be changed and sent again once its response's body is closed.
type Exchange struct {
	// The request's URL is BaseURL followed by Target.
	BaseURL, Method, Target string
	Header                  Header
	// Body must not change until the response's body is closed.
	Body []byte
	// Tenant, WaitsForCredit and OnProgress are those of Request.
	Tenant         string
	WaitsForCredit bool
	OnProgress     func()

	call            Call
	encodedHeader   []byte
	isStreamed      bool
	connectionCount atomic.Int32 // of plain HTTP
}

// IsStreamed reports whether Send has put the request on a stream.
func (e *Exchange) IsStreamed() bool { return e.isStreamed }

// CountConnections returns the number of connections that may have carried the request. It can exceed 1, because
// net/http repeats some requests by itself.
func (e *Exchange) CountConnections() int {
	if e.isStreamed {
		return 1
	}
	return int(e.connectionCount.Load())
}

// Send is like http.RoundTripper. A request that is refused for lack of credit gets the gateway's 503 overloaded.
func (t *Transport) Send(ctx context.Context, e *Exchange) (response Response, err error) {
	e.isStreamed = false
	if !IsOperation(e.Target) {
		return t.sendPlain(ctx, e)
	}
	destination := t.getGateway(e.BaseURL)
	if !destination.IsOpen() {
		requestCount := destination.earlyRequestCount.Add(1)
		defer destination.earlyRequestCount.Add(-1)
		if requestCount <= t.directLimit {
			return t.sendPlain(ctx, e)
		}
	}
	if !e.encodeHeader() {
		return t.sendPlain(ctx, e)
	}
	err = destination.Start(ctx, &e.call, Request{
		Header: e.encodedHeader, Body: e.Body, Tenant: e.Tenant, OnProgress: e.OnProgress, WaitsForCredit: e.WaitsForCredit,
	}, func() string { return e.Header.Get("Authorization") })
	if err == nil {
		e.isStreamed = true
		response, err = e.receiveResponse()
	}
	switch {
	case err == nil:
	case errors.Is(err, ErrNoStream):
		return t.sendPlain(ctx, e)
	case errors.Is(err, ErrNoCredit) || errors.Is(err, ErrRefused):
		return newOverloadResponse(err), nil
	}
	return response, err
}

func (t *Transport) sendPlain(ctx context.Context, e *Exchange) (Response, error) {
	// net/http sends the header in a write of its own unless it recognizes an in-memory reader.
	const maxUntrackedBytes = 32 << 10
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { e.connectionCount.Add(1) }})
	request, err := http.NewRequestWithContext(ctx, e.Method, e.BaseURL+e.Target, http.NoBody)
	if err != nil {
		return Response{}, err
	}
	request.Header, request.ContentLength = e.Header.BuildMap(), int64(len(e.Body))
	if len(e.Body) > maxUntrackedBytes && e.OnProgress != nil {
		request.Body = io.NopCloser(ProgressReader{bytes.NewReader(e.Body), e.OnProgress})
	} else if len(e.Body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(e.Body))
	}
	plain, err := t.base.RoundTrip(request) //nolint:bodyclose // The caller closes it.
	if err != nil {
		return Response{}, err
	}
	return ConvertResponse(plain), nil
}

// ProgressReader calls OnProgress after each read of Source.
type ProgressReader struct {
	Source     io.Reader
	OnProgress func()
}

func (r ProgressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Source.Read(buffer)
	r.OnProgress()
	return byteCount, err
}

func (t *Transport) getGateway(baseURL string) *gateway {
	found, ok := t.gateways.Load(baseURL)
	if !ok {
		found, _ = t.gateways.LoadOrStore(baseURL, &gateway{Dialer: NewDialer(t.base, baseURL)})
	}
	return found.(*gateway)
}

// encodeHeader reports false if the header does not fit a frame. Plain HTTP then gives the usual error.
func (e *Exchange) encodeHeader() bool {
	header := appendStrings(slices.Grow(e.encodedHeader[:0], 256), e.Method, " ", e.Target, "\r\n")
	for _, field := range e.Header {
		if !httpguts.ValidHeaderFieldValue(field.Value) {
			return false
		}
		header = appendStrings(header, field.Name, ": ", field.Value, "\r\n")
	}
	if len(e.Body) > MaxInlineBytes {
		header = appendStrings(header, "Content-Length: ", strconv.Itoa(len(e.Body)), "\r\n")
	}
	e.encodedHeader = header
	return len(header) <= MaxHeaderBytes
}

func appendStrings(destination []byte, texts ...string) []byte {
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}

func (e *Exchange) receiveResponse() (response Response, _ error) {
	header, err := e.call.ReadHeader()
	if err == nil { // Nothing else refers to header.
		response, err = DecodeResponse(unsafe.String(unsafe.SliceData(header), len(header)), &e.call)
	}
	if err != nil {
		_ = e.call.Close() // cannot fail
	}
	return response, err
}

func newOverloadResponse(cause error) Response {
	content := fmt.Appendf(nil, `{"error":{"code":"overloaded","message":%q}}`, cause)
	return Response{
		StatusCode: http.StatusServiceUnavailable, ContentLength: int64(len(content)), Body: io.NopCloser(bytes.NewReader(content)),
		Header: Header{{"Content-Type", "application/json"}, {"Retry-After", "1"}, {"X-Certkv", "1"}, {"X-Certkv-Error", "overloaded"}},
	}
}
