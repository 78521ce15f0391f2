package transport

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/encoding/stream"
)

// A gateway drops a request after gatewayTimeout without being told.
const gatewayTimeout = 9 * time.Second

// exchange is one request and its response, with the timer that ends it once it stalls.
type exchange struct {
	stream.Exchange
	ctx          context.Context
	cancel       context.CancelCauseFunc
	timer        *time.Timer
	stallTimeout time.Duration
	// isPooled marks an exchange whose context has no parent, so that the next one can keep it.
	isPooled bool
}

var exchangePool sync.Pool

func startExchange(parent context.Context, stallTimeout time.Duration) *exchange {
	isPooled := parent == context.Background()
	if isPooled {
		if e, ok := exchangePool.Get().(*exchange); ok && e.stallTimeout == stallTimeout {
			e.OnProgress()
			return e
		}
	}
	e := &exchange{stallTimeout: stallTimeout, isPooled: isPooled}
	e.ctx, e.cancel = context.WithCancelCause(parent)
	e.timer = time.AfterFunc(stallTimeout, func() { e.cancel(fmt.Errorf("no progress for %s", stallTimeout)) })
	e.OnProgress = func() { e.timer.Reset(stallTimeout) }
	return e
}

// finish follows the closing of the response's body. net/http may report progress even later, but a stream does not.
func (e *exchange) finish() {
	if e.timer.Stop() && e.isPooled && e.IsStreamed() && e.ctx.Err() == nil {
		e.Header, e.Body = e.Header[:0], nil
		exchangePool.Put(e)
	} else {
		e.cancel(nil)
	}
}

// reservationError is an error of Request.ReserveMemory, which is no fault of the gateway.
type reservationError struct{ error }

func (t *Transport) buildHeader(ctx context.Context, header Header, request *Request) Header {
	header = append(header, request.Header...)
	header.Add("Authorization", t.authorization)
	t.deadlines.addRequestHeaders(&header, request)
	request.resumption.addRequestHeaders(&header)
	if len(t.endpoints) > 1 && t.preference.NeedsRenewal() {
		header.Add(affinity.RequestHeader, "1")
	}
	if request.IsLongRunning {
		header.Add(progress.Header, "1")
	}
	if deadline, exists := ctx.Deadline(); exists && time.Until(deadline) < gatewayTimeout {
		header.Add("X-Timeout-Ms", strconv.FormatInt(max(time.Until(deadline).Milliseconds(), 0), 10))
	}
	return header
}

func (t *Transport) runExchange(e *exchange, gateway *endpoint, request *Request) (*Response, error) {
	if request.IsLongRunning {
		probeContext, stopProbes := context.WithCancel(context.Background())
		defer stopProbes()
		go t.probeGateway(probeContext, gateway.baseURL, e.OnProgress)
	}
	e.BaseURL, e.Method, e.Target, e.Body = gateway.baseURL, request.Method, request.Target, request.Body
	e.Header, e.Tenant, e.WaitsForCredit = t.buildHeader(e.ctx, e.Header, request), t.shareName, !request.FailsFast
	startedAt, isSampled := time.Since(processStart), request.isSampled()
	if isSampled {
		gateway.latency.recordStart(startedAt)
	}
	incoming, err := t.streams.Send(e.ctx, &e.Exchange)
	if err != nil {
		return nil, err
	}
	defer incoming.Body.Close()
	gateway.latency.recordAnswer()
	isServed := incoming.StatusCode < http.StatusBadRequest || incoming.StatusCode == http.StatusNotFound
	if isSampled && isServed && incoming.ContentLength <= maxSampledBytes && len(t.endpoints) > 1 {
		now := time.Since(processStart)
		t.recordLatency(gateway, now-startedAt, now)
	}
	if request.IsLongRunning && incoming.Plain != nil && progress.IsWrapper(incoming.Plain) {
		wrapped, err := progress.ReadResponse(stream.ProgressReader{Source: incoming.Body, OnProgress: e.OnProgress}) //nolint:bodyclose // It reads from the wrapper's.
		if err != nil {
			return nil, err
		}
		incoming = stream.ConvertResponse(wrapped)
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
		response.Body, err = readBody(stream.ProgressReader{Source: incoming.Body, OnProgress: e.OnProgress}, incoming.ContentLength, request.MaxResponseBytes)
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
