package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/encoding/stream"
)

// A gateway drops a request after gatewayTimeout without being told.
const gatewayTimeout = 9 * time.Second

type attemptResult struct {
	err            error
	isRetryable    bool
	mayHaveApplied bool
	// isGatewayFault means that another gateway may do better at once.
	isGatewayFault bool
	// isOverload means that the gateway had no time for the request.
	isOverload bool
	retryAfter time.Duration
}

// reservationError is an error of Request.ReserveMemory, which is no fault of the gateway.
type reservationError struct{ error }

func (t *Transport) attempt(ctx context.Context, gateway *endpoint, request *Request) attemptResult {
	baseURL := gateway.baseURL
	if err := t.checkResponsive(ctx, baseURL, request); err != nil {
		return classifyConnectionFailure(baseURL, err, false)
	}
	// net/http repeats some requests by itself on a new connection, so count the connections that carried this one.
	var connectionCount atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectionCount.Add(1) }})
	response, err := t.exchange(ctx, gateway, request)
	if refusal, isRefused := errors.AsType[reservationError](err); isRefused {
		return attemptResult{err: refusal.error, mayHaveApplied: true}
	}
	if err == nil {
		err = checkSender(response)
	}
	if err == nil && response.StatusCode >= http.StatusBadRequest {
		result := classifyResponse(parseError(response))
		result.mayHaveApplied = result.mayHaveApplied || connectionCount.Load() > 1
		return result
	}
	if err == nil && request.Decode != nil {
		err = request.Decode(response)
	}
	if err == nil {
		return attemptResult{}
	}
	return classifyConnectionFailure(baseURL, err, connectionCount.Load() > 0)
}

func classifyConnectionFailure(baseURL string, err error, mayHaveApplied bool) attemptResult {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return attemptResult{
		err:         fmt.Errorf("gateway %s is %w: %w", baseURL, ErrUnavailable, err),
		isRetryable: !isCertificateError, isGatewayFault: true, mayHaveApplied: mayHaveApplied,
	}
}

// checkSender refuses a redirect, and a definite result that is not from a gateway, such as a proxy's maintenance page.
func checkSender(response *Response) error {
	switch status := response.StatusCode; {
	case status >= http.StatusBadRequest && status != http.StatusPreconditionFailed:
	case status/100 == 3 && status != http.StatusNotModified:
		return fmt.Errorf("status %d redirects to %q, and redirects are not followed", status, response.Header.Get("Location"))
	case response.Header.Get("X-Certkv") == "":
		return fmt.Errorf("a response with status %d lacks the header X-Certkv, so it is not from a gateway", status)
	}
	return nil
}

func classifyResponse(err *Error) attemptResult {
	isServerError := err.StatusCode >= http.StatusInternalServerError
	// Only a gateway's own 503, which has a code, promises that nothing happened. A proxy's does not.
	isRefusal := err.StatusCode == http.StatusServiceUnavailable && err.Code != ""
	return attemptResult{
		err: err, retryAfter: err.RetryAfter, isGatewayFault: isServerError, mayHaveApplied: isServerError && !isRefusal,
		isOverload:  isRefusal && err.Code == "overloaded",
		isRetryable: isServerError || err.StatusCode == http.StatusTooManyRequests || err.StatusCode == http.StatusRequestTimeout,
	}
}

func (t *Transport) exchange(ctx context.Context, gateway *endpoint, request *Request) (*Response, error) {
	baseURL := gateway.baseURL
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(t.config.StallTimeout+request.Wait, func() { cancel(fmt.Errorf("no progress for %s", t.config.StallTimeout)) })
	defer timer.Stop()
	onProgress := func() { timer.Reset(t.config.StallTimeout + request.Wait) }
	if request.IsLongRunning {
		probeContext, stopProbes := context.WithCancel(context.Background()) // The trace of ctx would count the probes' connections.
		defer stopProbes()
		go t.probeGateway(probeContext, baseURL, onProgress)
	}
	outgoing, err := http.NewRequestWithContext(ctx, request.Method, baseURL+request.Target, http.NoBody)
	if err != nil {
		return nil, err
	}
	maps.Copy(outgoing.Header, request.Header)
	outgoing.Header["Authorization"] = t.authorization
	t.deadlines.addRequestHeaders(outgoing.Header, request)
	request.resumption.addRequestHeaders(outgoing.Header)
	if len(t.endpoints) > 1 && t.preference.NeedsRenewal() {
		outgoing.Header.Set(affinity.RequestHeader, "1")
	}
	if request.IsLongRunning {
		outgoing.Header.Set(progress.Header, "1")
	}
	if deadline, exists := ctx.Deadline(); exists && time.Until(deadline) < gatewayTimeout {
		outgoing.Header.Set("X-Timeout-Ms", strconv.FormatInt(max(time.Until(deadline).Milliseconds(), 0), 10))
	}
	if len(request.Body) > 0 {
		outgoing.ContentLength, outgoing.Body = int64(len(request.Body)), newRequestBody(request.Body, onProgress)
	}
	startedAt, isSampled := time.Since(processStart), request.isSampled()
	if isSampled {
		gateway.latency.recordStart(startedAt)
	}
	incoming, err := t.streams.Send(outgoing, stream.Exchange{
		BaseURL: baseURL, Target: request.Target, Body: request.Body, WaitsForCredit: !request.FailsFast, OnProgress: onProgress,
	})
	if err != nil {
		return nil, err
	}
	defer incoming.Body.Close()
	gateway.latency.recordAnswer()
	isServed := incoming.StatusCode < http.StatusBadRequest || incoming.StatusCode == http.StatusNotFound
	if isSampled && isServed && incoming.ContentLength <= maxSampledBytes {
		now := time.Since(processStart)
		t.recordLatency(gateway, now-startedAt, now)
	}
	if request.IsLongRunning && progress.IsWrapper(incoming) {
		if incoming, err = progress.ReadResponse(progressReader{incoming.Body, onProgress}); err != nil { //nolint:bodyclose // It reads from the wrapper's.
			return nil, err
		}
	}
	t.deadlines.recordResponse(incoming.Header)
	if t.preference.RecordHeader(incoming.Header.Get(affinity.ResponseHeader)); incoming.StatusCode == http.StatusTooManyRequests {
		t.preference.RecordRange(affinity.AllGateways) // The limit applies on each gateway.
	}
	response := &Response{StatusCode: incoming.StatusCode, Header: incoming.Header}
	if request.Method != http.MethodHead && incoming.StatusCode != http.StatusNotModified {
		if err := request.reserveBody(incoming.ContentLength); err != nil {
			return nil, reservationError{err}
		}
		response.Body, err = readBody(progressReader{incoming.Body, onProgress}, incoming.ContentLength, request.MaxResponseBytes)
	}
	if request.Method == http.MethodGet {
		return request.resumption.joinResponse(response, err)
	}
	return response, err
}

// reserveBody takes a negative declaredBytes for an unknown length.
func (r *Request) reserveBody(declaredBytes int64) error {
	if r.ReserveMemory == nil {
		return nil
	}
	if declaredBytes < 0 || declaredBytes > r.MaxResponseBytes {
		declaredBytes = r.MaxResponseBytes
	}
	return r.ReserveMemory(declaredBytes)
}

func newRequestBody(content []byte, onProgress func()) io.ReadCloser {
	// net/http sends the header in a write of its own unless it recognizes an in-memory reader.
	const maxUntrackedBytes = 32 << 10
	if len(content) <= maxUntrackedBytes {
		return io.NopCloser(bytes.NewReader(content))
	}
	return io.NopCloser(progressReader{bytes.NewReader(content), onProgress})
}

func readBody(source io.Reader, declaredBytes, maxBytes int64) ([]byte, error) {
	if declaredBytes >= 0 && declaredBytes <= maxBytes {
		content := make([]byte, declaredBytes)
		count, err := io.ReadFull(source, content)
		return content[:count], err
	}
	content, err := io.ReadAll(io.LimitReader(source, maxBytes+1))
	if err != nil {
		return nil, err
	} else if int64(len(content)) > maxBytes {
		return nil, fmt.Errorf("response exceeds the limit of %d bytes", maxBytes)
	}
	return content, nil
}

// progressReader calls onProgress after each read of source.
type progressReader struct {
	source     io.Reader
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.onProgress()
	return byteCount, err
}
