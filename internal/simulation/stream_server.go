package simulation

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	gatewayadmission "github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/streamserver"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// streamedRequest takes the place of the HTTP layers on a stream. Its header names a streamCall, whose body it returns.
type streamedRequest struct {
	streamserver.Request
	gateway *gatewayProcess
}

func (g *gatewayProcess) takeStreamedRequest() *streamserver.Request {
	r := &streamedRequest{gateway: g}
	r.Work = r
	return &r.Request
}

// IsBatched implements inflight.Input.
func (*streamedRequest) IsBatched() bool { return false }

// RunTask implements eventloop.Work.
func (r *streamedRequest) RunTask(task *eventloop.Task) {
	g, header := r.gateway, slices.Clone(r.Frame.Header)
	call := g.client.streamCalls[string(header)]
	received, err := r.readWholeBody(task)
	if err != nil {
		header = []byte(incompleteUploadHeader)
	} else {
		if !bytes.Equal(received, call.body) || call.isServed {
			g.reportViolation(StreamDelivery, "request %s arrived with %d bytes that differ from its %d, or twice", header, len(received), len(call.body))
		}
		call.isServed = true
		if err := g.runRequest(task, r, call.tenantID, call.serve); errors.Is(err, gatewayadmission.ErrAbandoned) {
			header = []byte("abandoned") // A client that still waits for this response reports a violation.
		} else {
			requireNoError(err)
			r.IsSuccessful = true
		}
	}
	if !r.TryFinish(header, received) {
		_, _ = r.StartResponse(task, header, len(received)).Write(received) // Close reports a failure to the client.
		r.Close()
	}
}

func (r *streamedRequest) readWholeBody(task *eventloop.Task) ([]byte, error) {
	received, chunk := slices.Clone(r.Frame.Body), make([]byte, 8<<10)
	for isLast := r.Frame.IsLast; !isLast; {
		count, err := r.ReadBody(task, chunk, time.Now().Add(requestTimeout))
		if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
			return nil, err
		}
		received = append(received, chunk[:count]...)
	}
	return received, nil
}
