package httpserver

import (
	"bufio"
	"cmp"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/batch"
	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/socket"
)

// runningBatch connects the task that owns a connection with those of its batch's operations.
type runningBatch struct {
	connection   *socket.PolledConn
	owner        *eventloop.Task
	arrivalTime  time.Time
	sharedValues [len(batch.SharedHeaders)][]byte

	mutex             sync.Mutex
	completed         []completion
	disconnectWaiters []*eventloop.Task
}

type completion struct {
	exchange *Exchange
	id       uint16
}

// SetBatch makes the server pass each frame to the Handler, in a task of its own, and respond with their responses.
func (e *Exchange) SetBatch(frames []batch.Frame) {
	e.frames = frames
	header := &e.Response.Header
	header.SetContentType(batch.ContentType)
	header.Set("X-Accel-Buffering", "no") // By default nginx would delay the first results.
	header.SetContentLength(ChunkedLength)
	if !e.Request.Header.IsHTTP11() { // The body ends with the connection.
		header.Del(fasthttp.HeaderTransferEncoding)
		e.Request.Header.SetConnectionClose()
	}
}

// IsBatched reports whether the request is an operation of a batch. Its response's body must then fit a frame.
func (e *Exchange) IsBatched() bool { return e.batch != nil }

// answerBatch returns once all operations have ended, also if the connection fails.
func (s *Server) answerBatch(parent *Exchange, isReusable bool) error {
	running := s.startOperations(parent)
	// The writers keep their first error. frames makes one chunk of the responses that complete together.
	output, frames := writerPool.Get().(*bufio.Writer), writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(output)
	defer writerPool.Put(frames)
	output.Reset(parent.input.connection)
	frames.Reset(output)
	terminator := ""
	if parent.Request.Header.IsHTTP11() {
		frames.Reset(httputil.NewChunkedWriter(output))
		terminator = "0\r\n\r\n"
	}
	if !isReusable {
		parent.Response.SetConnectionClose()
	}
	_ = parent.Response.Header.Write(output)
	for remainingCount := len(parent.frames); ; {
		for _, completed := range running.waitForCompletions() {
			exchange := completed.exchange
			_, _ = frames.Write(exchange.appendResponseFrame(frames.AvailableBuffer(), completed.id))
			exchange.finish()
			exchangePool.Put(exchange)
			remainingCount--
		}
		if err := frames.Flush(); remainingCount == 0 {
			_, _ = output.WriteString(terminator)
			return cmp.Or(err, output.Flush())
		}
		_ = output.Flush()
	}
}

func (s *Server) startOperations(parent *Exchange) *runningBatch {
	running := &runningBatch{
		connection: parent.input.connection, owner: parent.Task, arrivalTime: parent.GetArrivalTime(),
		completed: make([]completion, 0, len(parent.frames)),
	}
	for index, name := range batch.SharedHeaders {
		running.sharedValues[index] = parent.Request.Header.Peek(name)
	}
	for _, frame := range parent.frames {
		s.loop.Go(func(task *eventloop.Task) {
			exchange := exchangePool.Get().(*Exchange)
			exchange.Task, exchange.StartedAt, exchange.batch, exchange.input.connection = task, parent.StartedAt, running, running.connection
			s.callHandler(exchange, exchange.readFrame(frame))
			running.mutex.Lock()
			running.completed = append(running.completed, completion{exchange, frame.ID})
			running.mutex.Unlock()
			running.owner.Wake()
		})
	}
	return running
}

func (b *runningBatch) waitForCompletions() (completed []completion) {
	b.owner.WaitUntil(time.Time{}, func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.disconnectWaiters) > 0 && b.connection.IsDisconnected() {
			for _, task := range b.disconnectWaiters {
				task.Wake()
			}
			b.disconnectWaiters = nil
		}
		completed, b.completed = b.completed, b.completed[len(b.completed):]
		return len(completed) > 0
	})
	return completed
}

// isDisconnected has the owner, which a disconnection wakes, wake task too.
func (b *runningBatch) isDisconnected(task *eventloop.Task) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.disconnectWaiters, task) {
		b.disconnectWaiters = append(b.disconnectWaiters, task)
	}
	return b.connection.IsDisconnected()
}
