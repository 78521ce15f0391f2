package httpserver

import (
	"bufio"
	"io"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/streamserver"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// A response with a value of 64 KiB takes one system call.
	writeBufferBytes = 68 << 10
	// A task leaves the event loop to receive or send a larger body.
	maxOnLoopBytes = 128 << 10
)

var (
	exchangePool = sync.Pool{New: func() any { return new(Exchange) }}
	messagesPool = sync.Pool{New: func() any { return new(messages) }}
	writerPool   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

// Exchange is a request and its response.
type Exchange struct {
	*messages // nil while the exchange is suspended
	Task      *eventloop.Task
	// StartedAt is when the server noticed the request.
	StartedAt time.Time
	// IsTimingRequested is for the handler to set and read.
	IsTimingRequested bool
	// ShouldReconnect closes the connection after the response, unless the next request has begun.
	ShouldReconnect bool
	// Holder, if set, keeps the response's body valid. It is closed once the response has been sent.
	Holder interface {
		SendParts(output inflight.Output, parts [][]byte, onSpilled func()) error
		// TakeAdmission returns the lease that bounds the memory of a small response. Close then leaves it.
		TakeAdmission() fairshare.Lease
		Close()
	}

	server       *Server
	continuation Continuation
	resume       func(*eventloop.Task) // runContinuation, bound once
	batch        *runningBatch         // of a request that is an operation of one
	frameID      uint16
	streamed     *streamserver.Request // of a request that arrived on a stream
	// These outlast a suspension.
	isHead, isHTTP11, isLastRequest bool
	suspendedFields                 []byte

	input input
	body  bodyReader
}

// messages is the large part of an Exchange. Requests that do not wait share one, which stays in the CPU's cache.
type messages struct {
	// RequestCtx holds only the request's header and the response.
	fasthttp.RequestCtx
	Target    Target
	RequestID [16]byte
	// SecurityPolicy, unless empty, replaces the default Content-Security-Policy.
	SecurityPolicy string

	fields       []byte // of AddField, encoded
	headerBuffer []byte
	validHost    []byte // the last one that checkHost accepted
	// parsedByteCount is the input that Request.Header has held since it was allocated.
	parsedByteCount int
	// One of these, unless both are nil, is the response's body.
	download *readpath.Download
	parts    [][]byte
	// These are set for a request that is a batch.
	frames     []batch.Frame
	batchGrant *inflight.SharedGrant
	// These are set for a request that opens a stream.
	isUpgrade      bool
	streamTenantID uint64
}

func (s *Server) takeExchange(task *eventloop.Task, connection *socket.PolledConn, startedAt time.Time) *Exchange {
	e := exchangePool.Get().(*Exchange)
	if e.resume == nil {
		e.resume = e.runContinuation
	}
	e.server, e.Task, e.StartedAt, e.input.connection = s, task, startedAt, connection
	return e
}

// recycle follows finish.
func (e *Exchange) recycle() {
	e.input.releaseBuffer()
	e.batch, e.streamed, e.body.frameBody = nil, nil, nil
	exchangePool.Put(e)
}

func (e *Exchange) takeMessages() {
	e.messages = messagesPool.Get().(*messages)
	e.assignRequestID()
}

func (e *Exchange) releaseMessages() {
	if m := e.messages; m != nil {
		m.Request.Reset()
		m.Response.Reset()
		m.Target, m.SecurityPolicy, m.fields, m.download, m.parts, m.frames = Target{}, "", m.fields[:0], nil, nil, nil
		m.isUpgrade, e.messages = false, nil
		messagesPool.Put(m)
	}
}

// IsHead reports the request's method, also after a suspension.
func (e *Exchange) IsHead() bool { return e.isHead }

// SetValue makes value the body of the response.
func (e *Exchange) SetValue(value readpath.Value) {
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
	if e.streamed != nil {
		return e.streamed.GetArrivalTime()
	} else if e.IsBatched() {
		return e.batch.arrivalTime
	}
	return e.input.connection.GetArrivalTime()
}

// IsDisconnected implements admission.Client.
func (e *Exchange) IsDisconnected(task *eventloop.Task) bool {
	if e.streamed != nil {
		return e.streamed.IsDisconnected(task)
	} else if e.IsBatched() {
		return e.batch.isDisconnected(task)
	}
	e.input.connection.Task = task // A suspended request continues in another task.
	return e.input.connection.IsDisconnected()
}

// SetTenantID counts the connection as one of the tenant's, unless it is a stream.
func (e *Exchange) SetTenantID(tenantID uint64) {
	if e.streamed == nil {
		e.input.connection.SetTenantID(tenantID)
	}
}

// readHeader waits only for a request that has begun.
func (e *Exchange) readHeader() (err error) {
	e.takeMessages()
	e.input.deadline, e.input.progressTimeout = time.Time{}, 0
	reader, header := e.input.getReader(), &e.Request.Header
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	e.input.deadline = e.StartedAt.Add(headerTimeout)
	err = e.input.readFields(true, header.Read)
	e.isHead, e.isHTTP11, e.isLastRequest = header.IsHead(), header.IsHTTP11(), header.ConnectionClose()
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated header.
		e.trimRequestHeader(true)
		return errPeerClosed
	} else if err != nil {
		return err
	}
	e.parsedByteCount += len(header.Method()) + len(header.RequestURI()) + len(header.RawHeaders())
	if err := e.checkHost(header.Host()); err != nil {
		return err
	}
	e.openBody()
	e.input.releaseEmptyBuffer()
	e.Target, err = parseTarget(header.Host(), header.RequestURI())
	return err
}

func (e *Exchange) writeResponse(isReusable bool) error {
	response := &e.Response
	e.separateLargeBody()
	if !isReusable {
		response.SetConnectionClose()
	} else if !e.isHTTP11 {
		response.Header.Set(fasthttp.HeaderConnection, "keep-alive")
	}
	if err := e.writeBuffered(); err != nil || e.IsHead() || !e.isBodySeparate() {
		return err
	}
	return e.sendSeparateBody(e.input.connection)
}

func (e *Exchange) separateLargeBody() {
	if body := e.Response.Body(); len(body) > maxOnLoopBytes && e.Holder != nil {
		e.SetBodyParts([][]byte{body})
	}
}

func (e *Exchange) sendSeparateBody(output inflight.Output) error {
	if e.download != nil {
		return e.download.SendTo(output)
	}
	return e.Holder.SendParts(output, e.parts, func() { e.Response.ReleaseBody(0) })
}

// writeBuffered writes the header, and the body unless that is separate.
func (e *Exchange) writeBuffered() error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(e.input.connection)
	body := e.prepareInlineBody()
	_, _ = writer.Write(e.encodeResponseHeader(false)) // The writer keeps its first error.
	_, _ = writer.Write(body)
	return writer.Flush()
}

// prepareInlineBody sets Content-Length, and returns the bytes that directly follow the header.
func (e *Exchange) prepareInlineBody() []byte {
	body, status := e.Response.Body(), e.Response.StatusCode()
	if e.isBodySeparate() || status == fasthttp.StatusNoContent || status == fasthttp.StatusNotModified {
		return nil
	}
	if len(body) > 0 || !e.IsHead() {
		e.Response.Header.SetContentLength(len(body))
	}
	if e.IsHead() {
		return nil
	}
	return body
}

func (e *Exchange) finish() {
	e.ShouldReconnect = false
	e.releaseMessages()
	if e.Holder != nil {
		e.Holder.Close()
		e.Holder = nil
	}
}
