package batchclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/encoding/batch"
)

// endTimeout bounds the wait for the end of a response after its last frame, which only keeps the connection reusable.
const endTimeout = time.Second

var errNotBatched = errors.New("the operation had no effect, and needs a request of its own")

type call struct {
	ctx     context.Context
	frame   batch.Frame
	results chan result // gets at most one
}

type result struct {
	response *http.Response
	err      error
}

// outgoing is one batch. Its calls belong to the Transport's mutex until it is flushed, and then to sendCalls.
type outgoing struct {
	calls      []*call // by frame id; nil once answered
	byteCount  int
	flushTimer *time.Timer

	ctx    context.Context
	cancel context.CancelFunc
	// referenceCount counts the callers that wait, and the queue while others may join.
	referenceCount  atomic.Int32
	hasCanceledCall atomic.Bool
	connectionCount atomic.Int32
}

func newOutgoing(flushTimer *time.Timer) *outgoing {
	o := &outgoing{flushTimer: flushTimer}
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { o.connectionCount.Add(1) }}
	o.ctx, o.cancel = context.WithCancel(httptrace.WithClientTrace(context.Background(), trace))
	o.referenceCount.Store(1)
	return o
}

// releaseReference cancels the request once only canceled calls are left.
func (o *outgoing) releaseReference() {
	if o.referenceCount.Add(-1) == 0 && o.hasCanceledCall.Load() {
		o.cancel()
	}
}

func (o *outgoing) waitForResult(c *call) (*http.Response, error) {
	defer o.releaseReference()
	select {
	case received := <-c.results:
		if !errors.Is(received.err, errNotBatched) {
			reportConnections(c.ctx, o.connectionCount.Load())
		}
		return received.response, received.err
	case <-c.ctx.Done():
		o.hasCanceledCall.Store(true)
		reportConnections(c.ctx, 1) // The batch may yet get a connection.
		return nil, context.Cause(c.ctx)
	}
}

func (o *outgoing) sendCalls(base http.RoundTripper, target destination) {
	defer o.cancel()
	if err := o.exchangeFrames(base, target); err != nil {
		o.answerRemaining(func() result { return result{err: err} })
	}
}

func (o *outgoing) answerRemaining(buildResult func() result) {
	for _, c := range o.calls {
		if c != nil {
			c.results <- buildResult()
		}
	}
}

// encodeCalls drops the calls that have been canceled.
func (o *outgoing) encodeCalls() (content []byte, frameCount int) {
	content = make([]byte, 0, o.byteCount)
	for index, c := range o.calls {
		if c.ctx.Err() != nil {
			o.calls[index] = nil
			continue
		}
		content = batch.AppendFrame(content, batch.Frame{ID: uint16(index), Header: c.frame.Header, Body: c.frame.Body})
		frameCount++
	}
	return content, frameCount
}

func (o *outgoing) exchangeFrames(base http.RoundTripper, target destination) error {
	content, frameCount := o.encodeCalls()
	if frameCount == 0 {
		return nil
	}
	request, err := http.NewRequestWithContext(o.ctx, http.MethodPost, target.scheme+"://"+target.host+target.basePath+batch.Path, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", batch.ContentType)
	for index, value := range target.sharedValues {
		if value != "" {
			request.Header.Set(sharedHeaders[index], value)
		}
	}
	response, err := base.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status < http.StatusMultipleChoices:
		return o.readResults(response.Body, frameCount)
	case status < http.StatusInternalServerError: // A proxy may refuse the route or the size.
		return errNotBatched
	}
	failure, err := io.ReadAll(io.LimitReader(response.Body, batch.MaxValueBytes))
	if err == nil {
		o.answerRemaining(func() result {
			return result{response: newResponse(response.StatusCode, response.Header.Clone(), failure)} //nolint:bodyclose // The caller closes it.
		})
	}
	return err
}

func (o *outgoing) readResults(source io.Reader, frameCount int) error {
	for index := range frameCount {
		frame, err := batch.ReadFrame(source)
		if err != nil {
			return fmt.Errorf("read result %d of a batch of %d: %w", index+1, frameCount, err)
		}
		if int(frame.ID) >= len(o.calls) || o.calls[frame.ID] == nil {
			return fmt.Errorf("the response to a batch has the unknown or repeated id %d", frame.ID)
		}
		response, err := DecodeResponse(frame) //nolint:bodyclose // The caller closes it.
		if err == nil && response.StatusCode == http.StatusMisdirectedRequest {
			response, err = nil, errNotBatched
		}
		o.calls[frame.ID].results <- result{response, err}
		o.calls[frame.ID] = nil
	}
	defer time.AfterFunc(endTimeout, o.cancel).Stop()
	_, err := io.Copy(io.Discard, source)
	return err
}
