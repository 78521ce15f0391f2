package stream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
)

// Transport sends HTTP requests over one stream to each gateway, and over plain HTTP where it gets none. It never
// repeats a request. Of an httptrace.ClientTrace it calls GotConn, once the request may be on its way.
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

// Exchange has what an http.Request does not tell about itself.
type Exchange struct {
	// The request's URL is BaseURL followed by Target.
	BaseURL, Target string
	// Body has the bytes of the request's Body, which is read only over plain HTTP. It must not change until the
	// response's body is closed.
	Body []byte
	// WaitsForCredit and OnProgress are those of Request.
	WaitsForCredit bool
	OnProgress     func()
}

// Send is like http.RoundTripper. A request that is refused for lack of credit gets the gateway's 503 overloaded.
func (t *Transport) Send(request *http.Request, exchange Exchange) (*http.Response, error) {
	if !IsOperation(exchange.Target) {
		return t.base.RoundTrip(request)
	}
	destination := t.getGateway(exchange.BaseURL)
	if !destination.IsOpen() {
		requestCount := destination.earlyRequestCount.Add(1)
		defer destination.earlyRequestCount.Add(-1)
		if requestCount <= t.directLimit {
			return t.base.RoundTrip(request)
		}
	}
	header, ok := encodeHeader(request, exchange)
	if !ok {
		return t.base.RoundTrip(request)
	}
	call, authorization := new(Call), request.Header.Get("Authorization")
	err := destination.Start(request.Context(), call, Request{
		Header: header, Body: exchange.Body, Tenant: authorization + request.Header.Get("X-Tenant-Id"), OnProgress: exchange.OnProgress,
		WaitsForCredit: exchange.WaitsForCredit,
	}, func() string { return authorization })
	if errors.Is(err, ErrNoStream) {
		return t.base.RoundTrip(request)
	}
	var response *http.Response
	if err == nil {
		response, err = receiveResponse(request, call)
	}
	if errors.Is(err, ErrNoCredit) || errors.Is(err, ErrRefused) {
		return newOverloadResponse(err), nil
	}
	return response, err
}

func (t *Transport) getGateway(baseURL string) *gateway {
	found, ok := t.gateways.Load(baseURL)
	if !ok {
		found, _ = t.gateways.LoadOrStore(baseURL, &gateway{Dialer: NewDialer(t.base, baseURL)})
	}
	return found.(*gateway)
}

// encodeHeader reports false if the header does not fit a frame. Plain HTTP then gives the usual error.
func encodeHeader(request *http.Request, exchange Exchange) (header []byte, ok bool) {
	header = appendStrings(make([]byte, 0, 256), request.Method, " ", exchange.Target, "\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return nil, false
			}
			header = appendStrings(header, name, ": ", value, "\r\n")
		}
	}
	if len(exchange.Body) > MaxInlineBytes {
		header = appendStrings(header, "Content-Length: ", strconv.Itoa(len(exchange.Body)), "\r\n")
	}
	return header, len(header) <= MaxHeaderBytes
}

func appendStrings(destination []byte, texts ...string) []byte {
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}

func receiveResponse(request *http.Request, call *Call) (response *http.Response, _ error) {
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	header, err := call.ReadHeader()
	if err == nil {
		response, err = DecodeResponse(header, call)
	}
	if err != nil {
		_ = call.Close() // cannot fail
	}
	return response, err
}

// DecodeResponse returns the response with a frame's header.
func DecodeResponse(text []byte, body io.ReadCloser) (*http.Response, error) {
	statusLine, fields, _ := strings.Cut(string(text), "\r\n")
	statusText, _, _ := strings.Cut(strings.TrimPrefix(statusLine, "HTTP/1.1 "), " ")
	status, err := strconv.Atoi(statusText)
	if err != nil {
		return nil, fmt.Errorf("the response starts with %.100q; expected a status line", statusLine)
	}
	lineCount := strings.Count(fields, "\n")
	header, values := make(http.Header, lineCount), make([]string, 0, lineCount)
	for line := range strings.SplitSeq(fields, "\r\n") {
		if name, value, isField := strings.Cut(line, ": "); isField {
			values = append(values, value)
			header[textproto.CanonicalMIMEHeaderKey(name)] = values[len(values)-1 : len(values) : len(values)]
		}
	}
	length, _ := strconv.ParseInt(header.Get("Content-Length"), 10, 64) // A response without it has no body.
	return &http.Response{StatusCode: status, Proto: Protocol, Header: header, ContentLength: length, Body: body}, nil
}

func newOverloadResponse(cause error) *http.Response {
	content := fmt.Appendf(nil, `{"error":{"code":"overloaded","message":%q}}`, cause)
	return &http.Response{
		StatusCode: http.StatusServiceUnavailable, ContentLength: int64(len(content)), Body: io.NopCloser(bytes.NewReader(content)),
		Header: http.Header{
			"Content-Type": {"application/json"}, "Retry-After": {"1"}, "X-Certkv": {"1"}, "X-Certkv-Error": {"overloaded"},
		},
	}
}
