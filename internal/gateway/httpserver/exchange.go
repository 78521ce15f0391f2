package httpserver

import (
	"bufio"
	"io"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/inflight"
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

// Holder is the handler's state of a request. It keeps the response's body valid, and is closed once that has been sent.
type Holder interface {
	SendParts(output inflight.Output, parts [][]byte) error
	// TakeAdmission returns the lease that bounds the memory of a small response. Close then leaves it.
	TakeAdmission() fairshare.Lease
	// GetBacklogTime returns how long a new request like this one would wait to start.
	GetBacklogTime() time.Duration
	Close()
}

// Exchange is a request and its response. It is recycled together with its Holder and its state on a stream, because
// each further object of a request costs a cache miss.
type Exchange struct {
	*messages // nil while the exchange is suspended
	Task      *eventloop.Task
	// StartedAt is when the server noticed the request.
	StartedAt time.Time
	// IsTimingRequested is for the handler to set and read.
	IsTimingRequested bool
	// ShouldReconnect closes the connection after the response, unless the next request has begun.
	ShouldReconnect bool

	// These outlast a suspension.
	isHead, isHTTP11, isLastRequest bool
	isHolding                       bool // holder belongs to this request, and not to an earlier one
	frameID                         uint16
	holder                          Holder
	suspendedFields                 []byte
	trace                           *callerTrace // nil unless the request has sent an identifier

	server       *Server
	continuation Continuation
	batch        *runningBatch    // of a request that is an operation of one
	streamed     *streamedRequest // of a request that arrived on a stream

	body  bodyReader
	input input
}

// messages is the large part of an Exchange. Requests that do not wait share one, which stays in the CPU's cache.
type messages struct {
	RequestHeader
	response

	generatedID  [16]byte
	headerBuffer []byte
	dateField    []byte
	dateSecond   int64
	// These are set for a request that is a batch.
	frames     []batch.Frame
	batchGrant *inflight.SharedGrant
	// These are set for a request that opens a stream.
	isUpgrade      bool
	streamTenantID uint64

	// These serve only the requests of a connection.
	validHost []byte // the last one that checkHost accepted
	// parsedByteCount is the input that parser has held since it was allocated.
	parsedByteCount int
	parser          fasthttp.RequestHeader
}

func (s *Server) takeExchange(task *eventloop.Task, connection *socket.PolledConn, startedAt time.Time) *Exchange {
	e := exchangePool.Get().(*Exchange)
	e.server, e.Task, e.StartedAt, e.input.connection = s, task, startedAt, connection
	return e
}

// recycle follows finish.
func (e *Exchange) recycle() {
	e.input.releaseBuffer()
	e.batch, e.body.frameBody = nil, nil
	exchangePool.Put(e)
}

func (e *Exchange) takeMessages() {
	e.messages = messagesPool.Get().(*messages)
	e.assignRequestID()
}

func (e *Exchange) releaseMessages() {
	if m := e.messages; m != nil {
		m.response, m.frames, m.isUpgrade, e.messages = response{fieldText: m.fieldText[:0]}, nil, false, nil
		messagesPool.Put(m)
	}
}

// GetHolder returns the argument of the last SetHolder, or nil. If that was for an earlier request, it may be used again.
func (e *Exchange) GetHolder() Holder { return e.holder }

// SetHolder gives the request a holder.
func (e *Exchange) SetHolder(holder Holder) { e.holder, e.isHolding = holder, true }

// IsHead reports the request's method, also after a suspension.
func (e *Exchange) IsHead() bool { return e.isHead }

// GetBodySizes returns how much of the request's body has been read, and the size of the response's body.
func (e *Exchange) GetBodySizes() (requestBytes, responseBytes int) {
	if e.IsHead() {
		return e.body.byteCount, 0
	}
	return e.body.byteCount, e.getBodySize()
}

// GetArrivalTime returns a time before the arrival of what has been read of the request.
func (e *Exchange) GetArrivalTime() time.Time {
	if e.streamed != nil {
		return e.streamed.GetArrivalTime()
	} else if e.IsBatched() {
		return e.batch.arrivalTime
	}
	return e.input.connection.GetArrivalTime()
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
	reader, header := e.input.getReader(), &e.parser
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	e.input.deadline = e.StartedAt.Add(headerTimeout)
	err = e.input.readFields(true, header.Read)
	e.isHead, e.isHTTP11, e.isLastRequest = header.IsHead(), header.IsHTTP11(), header.ConnectionClose()
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated header.
		e.releaseRequestHeader(true)
		return errPeerClosed
	} else if err != nil {
		return err
	}
	e.parsedByteCount += len(header.Method()) + len(header.RequestURI()) + len(header.RawHeaders())
	if err := e.checkHost(header.Host()); err != nil {
		return err
	}
	e.input.releaseEmptyBuffer()
	header.Del(fasthttp.HeaderCookie) // All would allocate for each cookie.
	for name, value := range header.All() {
		e.fields = append(e.fields, field{name, value})
	}
	e.Method, e.URI = header.Method(), header.RequestURI()
	e.openBody()
	return e.Target.parse(header.Host(), e.URI)
}

func (e *Exchange) writeResponse() error {
	e.separateLargeBody()
	if err := e.writeBuffered(); err != nil || e.IsHead() || !e.isBodySeparate() {
		return err
	}
	return e.sendSeparateBody(e.input.connection)
}

func (e *Exchange) separateLargeBody() {
	if len(e.content) > maxOnLoopBytes && e.isHolding {
		e.SetBodyParts([][]byte{e.content})
	}
}

func (e *Exchange) sendSeparateBody(output inflight.Output) error {
	if e.download != nil {
		return e.download.SendTo(output)
	}
	return e.holder.SendParts(output, e.parts)
}

// writeBuffered writes the header, and the body unless that is separate.
func (e *Exchange) writeBuffered() error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(e.input.connection)
	_, _ = writer.Write(e.encodeResponseHeader()) // The writer keeps its first error.
	_, _ = writer.Write(e.getInlineBody())
	return writer.Flush()
}

// getInlineBody returns the bytes that directly follow the header.
func (e *Exchange) getInlineBody() []byte {
	if e.IsHead() || !e.mayHaveBody() {
		return nil
	}
	return e.content
}

func (e *Exchange) finish() {
	e.ShouldReconnect, e.trace = false, nil
	if e.releaseMessages(); e.isHolding {
		e.isHolding = false
		e.holder.Close()
	}
}
