package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/streamserver"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + stream.Protocol + "\r\nX-Certkv: 1\r\n\r\n"

// SetStream makes the server turn the connection into a stream, and pass each of its requests to the Handler.
// tenantID is that of the token which has opened it, or 0.
func (e *Exchange) SetStream(tenantID uint64) error {
	protocol, connection := e.GetField("Upgrade"), string(e.GetField("Connection"))
	switch {
	case !e.isHTTP11 || !bytes.EqualFold(protocol, []byte(stream.Protocol)) ||
		!httpguts.HeaderValuesContainsToken([]string{connection}, "Upgrade"):
		return fmt.Errorf("the header Upgrade is %.100q and Connection is %.100q; expected %s and Upgrade, in HTTP/1.1",
			protocol, connection, stream.Protocol)
	case e.body.length != 0 || e.input.countBuffered() > 0:
		return errors.New("input follows the request's header; expected none before the status 101")
	}
	e.SetTenantID(tenantID)
	e.isUpgrade, e.streamTenantID = true, tenantID
	return nil
}

// serveStream returns once the connection is closed.
func (s *Server) serveStream(exchange *Exchange) {
	connection, tenantID := exchange.input.connection, exchange.streamTenantID
	exchange.finish()
	exchange.recycle()
	if _, err := connection.Write([]byte(upgradeResponse)); err != nil {
		connection.Close()
		return
	}
	s.streams.Serve(connection.Task, connection.Split(), tenantID)
}

// streamedRequest is the state of a stream's request in one allocation.
type streamedRequest struct {
	streamserver.Request
	exchange Exchange
}

var streamedRequestPool = sync.Pool{New: func() any {
	r := new(streamedRequest)
	r.Work, r.exchange.streamed = r, r
	return r
}}

func (s *Server) takeStreamedRequest() *streamserver.Request {
	r := streamedRequestPool.Get().(*streamedRequest)
	r.exchange.server = s
	return &r.Request
}

// RunTask implements eventloop.Work.
func (r *streamedRequest) RunTask(task *eventloop.Task) {
	e := &r.exchange
	e.Task, e.StartedAt = task, r.StartedAt
	if e.callHandler(e.readStreamedHeader(&r.Frame)) {
		e.finishStreamed()
	}
}

func (e *Exchange) readStreamedHeader(frame *stream.Frame) error {
	length, err := e.parseFrameHeader(frame.Header)
	e.body = bodyReader{exchange: e, length: length, frameBody: frame.Body}
	if frame.IsLast {
		e.body.length, e.body.err = len(frame.Body), io.EOF
	}
	switch {
	case err != nil:
		return err
	case !stream.IsOperation(e.Target.Path):
		return fmt.Errorf("the path is %.200q; expected a tenant's route of the native API", e.Target.Path)
	}
	return checkStreamedLength(length, len(frame.Body), frame.IsLast)
}

// checkStreamedLength requires that a body reaches its declared length exactly with its last frame. A handler may stop
// reading at that length, so the bytes that reach it are withheld otherwise.
func checkStreamedLength(length, receivedBytes int, isLast bool) error {
	switch {
	case length == ChunkedLength || receivedBytes == length && isLast || receivedBytes < length && !isLast:
		return nil
	case isLast:
		return fmt.Errorf("the frames have %d bytes, but Content-Length is %d", receivedBytes, length)
	}
	return fmt.Errorf("the frames have %d bytes and continue, but Content-Length is %d", receivedBytes, length)
}

func (r *bodyReader) readStreamed(destination []byte) (int, error) {
	e := r.exchange
	count, err := e.streamed.ReadBody(e.Task, destination, e.input.deadline)
	if err := checkStreamedLength(r.length, r.byteCount+count, errors.Is(err, io.EOF)); err != nil {
		return 0, err
	}
	return count, err
}

// GetSharedOutput implements inflight.MultiplexedInput.
func (e *Exchange) GetSharedOutput() inflight.SharedOutput {
	if e.streamed == nil {
		return nil
	}
	return e.streamed
}

// finishStreamed is finishRequest for a request of a stream.
func (e *Exchange) finishStreamed() {
	request := e.streamed
	if status := e.GetStatus(); status >= http.StatusInternalServerError {
		request.DrainFailingStream()
	} else {
		request.IsSuccessful = status < http.StatusBadRequest || status == http.StatusNotFound
	}
	if request.BacklogTime = 0; e.isHolding {
		request.BacklogTime = e.holder.GetBacklogTime()
	}
	e.separateLargeBody()
	header, body := e.encodeResponseHeader(), e.getInlineBody()
	// A failed write leaves the response incomplete, which Close reports to the client.
	if e.isBodySeparate() && !e.IsHead() {
		_ = e.sendSeparateBody(request.StartResponse(e.Task, header, e.getBodySize()))
		request.Close()
	} else if !request.TryFinish(header, body) {
		_, _ = request.StartResponse(e.Task, header, len(body)).Write(body)
		request.Close()
	}
	e.finish()
	e.body.frameBody = nil
	streamedRequestPool.Put(request)
}
