package streamserver

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// minFailureTime is the time without a success after which a failure drains a stream.
const minFailureTime = 5 * time.Second

const memoryPollInterval = 20 * time.Millisecond

var errCanceled = errors.New("the client has canceled the request")

// Request is an open request of a stream. It belongs to one task at a time, until Close.
type Request struct {
	// Work answers the request and closes it, in its task or a later one.
	Work eventloop.Work
	// Frame is the request's first frame.
	Frame stream.Frame
	// StartedAt is when the server read Frame.
	StartedAt time.Time
	// IsSuccessful is for Work to set if the response shows that the gateway reaches the cluster.
	IsSuccessful bool
	// BacklogTime is for Work to set with IsSuccessful, to how long a new request like this one would wait to start.
	BacklogTime time.Duration

	isCanceled        atomic.Bool
	hasReturnedCredit bool
	isCrowding        bool
	session           *session
	arrivalTime       time.Time
	lease             fairshare.Lease
	// The session's mutex guards these.
	waiter eventloop.Waker
	chunks *chunkState // nil while each body is in one frame

	// Frame refers to shortContent, or to content if it does not fit.
	content      []byte // from buffer.Get
	shortContent [256]byte
}

// chunkState is what a request needs for a body in data frames. The session's mutex guards it.
type chunkState struct {
	// signal wakes a task that waits outside of the loop.
	signal chan struct{}

	body        stream.ReceiveQueue
	windowLease fairshare.Lease
	windowBytes int // 0 until the first ReadBody
	// maxWait is the longest that a part of the body has waited for this process.
	maxWait     time.Duration
	unreadSince time.Time

	turn         fairshare.Lease
	turnTimer    *eventloop.Timer
	transfer     stream.Transfer
	progressedAt time.Time // of transfer
	isAnswered   bool      // The first frame of the response is queued.
}

func (r *Request) open(s *session, frame stream.Frame, lease fairshare.Lease) {
	content, headerSize := r.shortContent[:0], len(frame.Header)
	if size := headerSize + len(frame.Body); size > len(r.shortContent) {
		r.content = buffer.Get(size)
		content = r.content[:0]
	}
	content = append(append(content, frame.Header...), frame.Body...)
	frame.Header, frame.Body = content[:headerSize:headerSize], content[headerSize:]
	r.Frame, r.StartedAt, r.session, r.arrivalTime, r.lease = frame, s.input.readAt, s, s.input.getArrivalTime(), lease
	r.isCrowding = s.server.requestMemory.GetUsed() > s.server.requestMemory.GetCapacity()/2
}

func (r *Request) getChunksLocked() *chunkState {
	if r.chunks == nil {
		r.chunks = &chunkState{
			signal: make(chan struct{}, 1), body: stream.ReceiveQueue{IsComplete: r.Frame.IsLast}, maxWait: r.StartedAt.Sub(r.arrivalTime),
			transfer: stream.Transfer{ID: r.Frame.ID, Credit: stream.InitialResponseCredit, OnProgress: r.recordProgressLocked},
		}
	}
	return r.chunks
}

// GetArrivalTime returns a time before the arrival of what has been read of the request.
func (r *Request) GetArrivalTime() time.Time { return r.arrivalTime }

// IsCrowding reports whether over half of the streams' memory was in use at the request's arrival.
func (r *Request) IsCrowding() bool { return r.isCrowding }

// IsDisconnected reports whether the client has canceled the request or left. If not, doing so wakes waiter.
func (r *Request) IsDisconnected(waiter eventloop.Waker) bool {
	r.session.mutex.Lock()
	defer r.session.mutex.Unlock()
	r.waiter = waiter
	return r.isCanceled.Load()
}

// ReleaseMemory keeps a request that waits for minutes from displacing others, and returns its credit.
// Its caller limits the number of those.
func (r *Request) ReleaseMemory() (size int64) {
	s := r.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleCount++; !r.hasReturnedCredit {
		r.hasReturnedCredit = true
		s.returnedCredit++
		s.wakeWriterLocked()
	}
	size = r.lease.GetSize()
	r.lease.Release()
	return size
}

// RestoreMemory follows ReleaseMemory. It waits until the response has its memory, or the client has left.
func (r *Request) RestoreMemory(task *eventloop.Task, size int64) {
	r.session.mutex.Lock()
	r.session.idleCount--
	r.session.mutex.Unlock()
	for ; !r.isCanceled.Load(); task.Sleep(memoryPollInterval) {
		if lease, ok := r.session.server.requestMemory.TryAcquire(r.session.shareID, size); ok {
			r.lease = lease
			return
		}
	}
}

// DrainFailingStream follows a server error, which another gateway might not have had. It asks the client to send its next
// requests on another connection, unless others succeed: one key or one index group must not interrupt all tenants.
func (r *Request) DrainFailingStream() {
	s := r.session
	s.mutex.Lock()
	isFailing := time.Since(s.succeededAt) >= minFailureTime
	s.mutex.Unlock()
	if isFailing {
		s.startDrain()
	}
}

func (r *Request) cancelLocked() {
	r.isCanceled.Store(true)
	if r.chunks != nil {
		r.session.output.RemoveTransfer(&r.chunks.transfer)
	}
	r.wakeLocked()
}

func (r *Request) wakeLocked() {
	if r.waiter != nil {
		r.waiter.Wake()
	}
	if r.chunks == nil {
		return
	}
	select {
	case r.chunks.signal <- struct{}{}:
	default:
	}
}

// waitLocked releases the session's mutex until isDone, the cancellation or deadline. A detached task stays detached.
func (r *Request) waitLocked(task *eventloop.Task, deadline time.Time, isDone func() bool) error {
	mutex, chunks := &r.session.mutex, r.chunks
	for !r.isCanceled.Load() && !isDone() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		r.waiter = task
		mutex.Unlock()
		if task.IsDetached() {
			select {
			case <-chunks.signal:
			case <-time.After(timeout):
			}
		} else {
			task.WaitUntil(deadline, chunks.takeSignal)
		}
		mutex.Lock()
	}
	if r.isCanceled.Load() {
		return errCanceled
	}
	return nil
}

func (c *chunkState) takeSignal() bool {
	select {
	case <-c.signal:
		return true
	default:
		return false
	}
}

func (r *Request) addDataLocked(frame stream.Frame) error {
	c := r.getChunksLocked()
	if c.body.Len() == 0 {
		c.unreadSince = r.session.input.getArrivalTime()
	}
	defer r.wakeLocked()
	return c.body.AddData(frame)
}

// ReadBody returns the bytes that follow Frame.Body, and io.EOF with the last ones. Its first call grants the credit
// for them, so the client sends nothing more of a request that is refused.
func (r *Request) ReadBody(task *eventloop.Task, destination []byte, deadline time.Time) (int, error) {
	s := r.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := r.getChunksLocked()
	if c.windowBytes < wideWindowBytes && !c.body.IsComplete {
		c.windowBytes = narrowWindowBytes
		if lease, ok := s.server.windowMemory.TryAcquire(s.shareID, wideWindowBytes); ok {
			c.windowLease, c.windowBytes = lease, wideWindowBytes
		}
	}
	freeBytes := c.windowBytes - c.body.Len() - c.body.Credit
	if freeBytes >= c.windowBytes/4 && !c.body.IsComplete && !r.isCanceled.Load() {
		c.body.Credit += freeBytes
		s.output.AddCredit(r.Frame.ID, freeBytes)
		s.wakeWriterLocked()
	}
	if err := r.waitLocked(task, deadline, func() bool { return c.body.Len() > 0 || c.body.IsComplete }); err != nil {
		return 0, err
	}
	count, now := c.body.MoveTo(destination), time.Now()
	c.maxWait = max(c.maxWait, now.Sub(c.unreadSince))
	if r.arrivalTime = now.Add(-c.maxWait); c.body.Len() == 0 && c.body.IsComplete {
		c.windowLease.Release()
		c.endTurn()
		return count, io.EOF
	}
	return count, nil
}

// Close ends the request. If the response is incomplete, the client gets a reset.
func (r *Request) Close() {
	r.session.mutex.Lock()
	r.closeAndUnlock()
}

func (r *Request) closeAndUnlock() {
	s := r.session
	if c := r.chunks; c != nil {
		s.output.RemoveTransfer(&c.transfer)
		// A reset without a response would state that the request had no effect.
		if c.isAnswered && c.transfer.RemainingBytes > 0 && !r.isCanceled.Load() {
			s.output.AddFrame(stream.Frame{Type: stream.TypeReset, ID: r.Frame.ID})
		}
		c.windowLease.Release()
		c.endTurn()
		c.body.Reset()
	}
	if r.IsSuccessful {
		s.limiter.recordSuccess(r.BacklogTime, r.chunks != nil && r.chunks.turnTimer != nil && s.transferTurns.HasWaiters())
	}
	if r.IsSuccessful && r.StartedAt.After(s.succeededAt) {
		s.succeededAt = r.StartedAt
	}
	delete(s.requests, r.Frame.ID)
	s.unsentLeases = append(s.unsentLeases, r.lease)
	if !r.hasReturnedCredit {
		s.returnedCredit++
	}
	s.wakeWriterLocked()
	s.recordIdlenessLocked()
	s.mutex.Unlock()

	if r.content != nil {
		buffer.Put(r.content)
	}
	r.Frame, r.session, r.content, r.waiter, r.chunks, r.IsSuccessful = stream.Frame{}, nil, nil, nil, nil, false
	if r.hasReturnedCredit = false; r.isCanceled.Load() {
		r.isCanceled.Store(false)
	}
}
