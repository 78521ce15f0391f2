package streamserver

import (
	"errors"
	"os"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// creditTimeout ends a response whose client grants no credit. Without one, the connection's stall timeout applies.
const creditTimeout = 30 * time.Second

var errNoCredit = errors.New("the client has granted no credit for the response")

// TryFinish queues a response in one frame and closes the request, unless body is too large for that. It does not wait.
func (r *Request) TryFinish(header, body []byte) (isClosed bool) {
	s := r.session
	var extraLease fairshare.Lease
	if len(body) > stream.MaxInlineBytes {
		return false
	} else if excess := int64(len(header)+len(body)) - r.lease.GetSize(); excess > 0 {
		lease, ok := s.server.requestMemory.TryAcquire(s.shareID, excess)
		if extraLease = lease; !ok {
			return false
		}
	}
	s.mutex.Lock()
	if extraLease.GetSize() > 0 {
		s.unsentLeases = append(s.unsentLeases, extraLease)
	}
	if !r.isCanceled.Load() {
		s.output.AddFrame(stream.Frame{Type: stream.TypeMessage, IsLast: true, ID: r.Frame.ID, Header: header, Body: body})
	}
	r.closeAndUnlock()
	return true
}

// StartResponse queues header. The task then writes bodySize bytes to the result, and closes the request.
func (r *Request) StartResponse(task *eventloop.Task, header []byte, bodySize int) BodyWriter {
	s := r.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := r.getChunksLocked()
	c.isAnswered, c.transfer.RemainingBytes, c.progressedAt = true, bodySize, time.Now()
	if !r.isCanceled.Load() {
		s.addFrameLocked(stream.Frame{Type: stream.TypeMessage, IsLast: bodySize == 0, ID: r.Frame.ID, Header: header})
	}
	return BodyWriter{r, task}
}

func (r *Request) recordProgressLocked() {
	if r.chunks.progressedAt = time.Now(); len(r.chunks.transfer.Data) == 0 {
		r.wakeLocked()
	}
}

// BodyWriter implements inflight.Output. It lends its bytes to the stream's writer, and so needs no memory of its own.
type BodyWriter struct {
	request *Request
	task    *eventloop.Task
}

// Write returns once all of data has been taken.
func (w BodyWriter) Write(data []byte) (total int, err error) {
	for {
		count, err := w.WriteUntil(data[total:], time.Now().Add(creditTimeout/4))
		if total += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
	}
}

// WriteUntil is Write that returns os.ErrDeadlineExceeded at deadline.
func (w BodyWriter) WriteUntil(data []byte, deadline time.Time) (int, error) {
	r, s := w.request, w.request.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.isCanceled.Load() {
		return 0, errCanceled
	}
	transfer, remainingBytes := &r.chunks.transfer, r.chunks.transfer.RemainingBytes
	transfer.Data = data
	s.output.AddTransfer(transfer)
	s.wakeWriterLocked()
	err := r.waitLocked(w.task, deadline, func() bool { return len(transfer.Data) == 0 })
	if s.output.RemoveTransfer(transfer) > 0 && transfer.Credit == 0 && time.Since(r.chunks.progressedAt) > creditTimeout {
		err = errNoCredit
	}
	return remainingBytes - transfer.RemainingBytes, err
}

// Flush has no effect, because the stream's writer sends whatever it has taken.
func (BodyWriter) Flush() error { return nil }
