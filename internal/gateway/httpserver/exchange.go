package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/corvane/certkv/internal/batch"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/gateway"
)

const (
	// A response with a value of 64 KiB takes one system call.
	writeBufferBytes = 68 << 10
	// A task leaves the event loop to receive or send a larger body.
	maxOnLoopBytes = 128 << 10
)

var (
	exchangePool = sync.Pool{New: func() any { return new(Exchange) }}
	writerPool   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

// Exchange is a request and its response.
type Exchange struct {
	// RequestCtx holds only the request's header and the response.
	fasthttp.RequestCtx
	Target fasthttp.URI
	Task   *eventloop.Task
	// StartedAt is when the server noticed the request.
	StartedAt time.Time
	// Holder, if set, keeps the response's body valid. It is closed once the response has been sent.
	Holder interface {
		SendParts(output gateway.Output, parts [][]byte, onSpilled func()) error
		Close()
	}

	input input
	body  bodyReader
	// One of these, unless both are nil, is the response's body.
	download *gateway.Download
	parts    [][]byte

	frames []batch.Frame // of a request that is a batch
	batch  *runningBatch // of a request that is an operation of one
}

// SetValue makes value the body of the response.
func (e *Exchange) SetValue(value gateway.Value) {
	if e.download = value.Download; e.download == nil {
		e.Response.SetBodyRaw(value.Data)
	} else {
		e.Response.Header.SetContentLength(e.download.Len())
	}
}

// SetBodyParts makes parts the body of the response, which needs a Holder.
func (e *Exchange) SetBodyParts(parts [][]byte) {
	if size := buffer.CountBytes(parts); size > maxOnLoopBytes {
		e.Response.Header.SetContentLength(size)
		e.parts = parts
		return
	}
	for _, part := range parts {
		e.Response.AppendBody(part)
	}
}

func (e *Exchange) isBodySeparate() bool { return e.download != nil || e.parts != nil }

// GetArrivalTime returns a time before the arrival of what has been read of the request.
func (e *Exchange) GetArrivalTime() time.Time {
	if e.IsBatched() {
		return e.batch.arrivalTime
	}
	return e.input.connection.GetArrivalTime()
}

// IsDisconnected implements admission.Client.
func (e *Exchange) IsDisconnected() bool {
	if e.IsBatched() {
		return e.batch.isDisconnected(e.Task)
	}
	return e.input.connection.IsDisconnected()
}

// SetTenantID counts the connection as one of the tenant's.
func (e *Exchange) SetTenantID(tenantID uint64) { e.input.connection.SetTenantID(tenantID) }

// readHeader waits only for a request that has begun.
func (e *Exchange) readHeader() error {
	e.input.deadline = time.Time{}
	reader, header := e.input.getReader(), &e.Request.Header
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	e.input.deadline = e.StartedAt.Add(headerTimeout)
	if err := header.Read(reader); err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated header.
		return errPeerClosed
	} else if err != nil {
		return err
	}
	if host := header.Host(); len(host) > 0 && !httpguts.ValidHostHeader(string(host)) {
		return fmt.Errorf("the Host header %.100q is invalid", host)
	}
	e.openBody()
	e.input.releaseEmptyBuffer()
	return e.Target.Parse(header.Host(), header.RequestURI())
}

func (e *Exchange) writeResponse(isReusable bool) error {
	response := &e.Response
	if len(response.Body()) > maxOnLoopBytes && e.Holder != nil {
		e.SetBodyParts([][]byte{response.Body()})
	}
	response.SkipBody = e.IsHead() || e.isBodySeparate()
	response.Header.SetNoDefaultContentType(true)
	if !isReusable {
		response.SetConnectionClose()
	} else if !e.Request.Header.IsHTTP11() {
		response.Header.Set(fasthttp.HeaderConnection, "keep-alive")
	}
	switch err := e.writeBuffered(); {
	case err != nil || e.IsHead() || !e.isBodySeparate():
		return err
	case e.download != nil:
		return e.download.SendTo(e.input.connection)
	}
	return e.Holder.SendParts(e.input.connection, e.parts, func() { response.ReleaseBody(0) })
}

// writeBuffered writes the header, and the body unless that is separate.
func (e *Exchange) writeBuffered() error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(e.input.connection)
	if err := e.Response.Write(writer); err != nil {
		return err
	}
	return writer.Flush()
}

func (e *Exchange) finish() {
	e.Request.Reset()
	e.Response.Reset()
	e.download, e.parts, e.frames, e.batch = nil, nil, nil, nil
	if e.Holder != nil {
		e.Holder.Close()
		e.Holder = nil
	}
}
