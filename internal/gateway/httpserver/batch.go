package httpserver

import (
	"bufio"
	"io"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
	"github.com/corvane/certkv/internal/platform/socket"
)

// responseChunkBytes is the size of the buffers in which response frames wait to be sent.
const responseChunkBytes = 32 << 10

// runningBatch connects the task that owns a connection with those of its batch's operations.
type runningBatch struct {
	server                 *Server
	connection             *socket.PolledConn
	owner                  *eventloop.Task
	startedAt, arrivalTime time.Time
	grant                  *inflight.SharedGrant
	frames                 []batch.Frame
	startedCount           atomic.Int32

	mutex             sync.Mutex
	chunks            [][]byte          // of encoded responses
	admissions        []fairshare.Lease // one for each of those responses
	disconnectWaiters []eventloop.Waker
}

// SetBatch makes the server pass each frame to the Handler, in a task of its own, and respond with their responses.
func (e *Exchange) SetBatch(frames []batch.Frame, grant *inflight.SharedGrant) {
	e.frames, e.batchGrant = frames, grant
	e.SetContentType(batch.ContentType)
	e.SetField("X-Accel-Buffering", "no") // By default nginx would delay the first results.
	if e.isHTTP11 {
		e.SetField("Transfer-Encoding", "chunked")
	} else { // The body ends with the connection.
		e.isLastRequest = true
	}
}

// IsBatched reports whether the request is an operation of a batch. Its response's body must then fit a frame.
func (e *Exchange) IsBatched() bool { return e.batch != nil }

// GetBatchGrant returns the grant of SetBatch to an operation of that batch.
func (e *Exchange) GetBatchGrant() *inflight.SharedGrant { return e.batch.grant }

// answerBatch returns once all operations have ended, also if the connection fails.
func (s *Server) answerBatch(parent *Exchange) error {
	running := s.startOperations(parent)
	output := writerPool.Get().(*bufio.Writer) // It keeps its first error.
	defer writerPool.Put(output)
	output.Reset(parent.input.connection)
	body, terminator := io.Writer(output), ""
	if parent.isHTTP11 {
		body, terminator = httputil.NewChunkedWriter(output), "0\r\n\r\n"
	}
	_, _ = output.Write(parent.encodeResponseHeader())
	for remainingCount := len(parent.frames); remainingCount > 0; {
		chunks, admissions := running.waitForResponses()
		for _, chunk := range chunks {
			_, _ = body.Write(chunk)
		}
		buffer.PutAll(chunks)
		for index := range admissions {
			admissions[index].Release()
		}
		if remainingCount -= len(admissions); remainingCount == 0 {
			_, _ = output.WriteString(terminator)
		}
		_ = output.Flush()
	}
	return output.Flush()
}

func (s *Server) startOperations(parent *Exchange) *runningBatch {
	running := &runningBatch{
		server: s, connection: parent.input.connection, owner: parent.Task, startedAt: parent.StartedAt, arrivalTime: parent.GetArrivalTime(),
		grant: parent.batchGrant, frames: parent.frames, admissions: make([]fairshare.Lease, 0, len(parent.frames)),
	}
	s.loop.Go(slices.Repeat([]func(*eventloop.Task){running.serveNextFrame}, len(parent.frames))...)
	return running
}

func (b *runningBatch) serveNextFrame(task *eventloop.Task) {
	exchange := b.server.takeExchange(task, b.connection, b.startedAt)
	exchange.batch = b
	if exchange.callHandler(exchange.readFrame(b.frames[b.startedCount.Add(1)-1])) {
		b.completeOperation(exchange)
	}
}

// completeOperation encodes the response while it is in the CPU's cache. The operation stays admitted until that is sent.
func (b *runningBatch) completeOperation(exchange *Exchange) {
	var admission fairshare.Lease
	if exchange.isHolding {
		admission = exchange.holder.TakeAdmission()
	}
	frame := exchange.getResponseFrame()
	b.mutex.Lock()
	last := len(b.chunks) - 1
	if last < 0 || cap(b.chunks[last])-len(b.chunks[last]) < frame.GetSize() {
		b.chunks, last = append(b.chunks, buffer.Get(max(frame.GetSize(), responseChunkBytes))[:0]), last+1
	}
	b.chunks[last], b.admissions = batch.AppendFrame(b.chunks[last], frame), append(b.admissions, admission)
	b.mutex.Unlock()
	exchange.finish()
	exchange.recycle()
	b.owner.Wake()
}

func (b *runningBatch) waitForResponses() (chunks [][]byte, admissions []fairshare.Lease) {
	b.owner.WaitUntil(time.Time{}, func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.disconnectWaiters) > 0 && b.connection.IsDisconnected(b.owner) {
			for _, waiter := range b.disconnectWaiters {
				waiter.Wake()
			}
			b.disconnectWaiters = nil
		}
		chunks, b.chunks = b.chunks, nil
		admissions, b.admissions = b.admissions, b.admissions[len(b.admissions):]
		return len(admissions) > 0
	})
	return chunks, admissions
}

// isDisconnected has the owner, which a disconnection wakes, wake waiter too.
func (b *runningBatch) isDisconnected(waiter eventloop.Waker) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.disconnectWaiters, waiter) {
		b.disconnectWaiters = append(b.disconnectWaiters, waiter)
	}
	return b.connection.IsDisconnected(b.owner)
}
