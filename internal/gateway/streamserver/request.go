package streamserver

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// minFailureTime is the time without a success after which a failure drains a stream.
const minFailureTime = 5 * time.Second

var errCanceled = errors.New("the client has canceled the request")

var requestPool = sync.Pool{New: func() any { return new(Request) }}

// Request is an open request of a stream. It belongs to one task at a time, until Close.
type Request struct {
	// Frame is the request's first frame.
	Frame stream.Frame
	// StartedAt is when the server read Frame.
	StartedAt time.Time
	// IsSuccessful is for the handler to set if the response shows that the gateway reaches the cluster.
	IsSuccessful bool

	session     *session
	content     []byte // of Frame; from buffer.Get
	arrivalTime time.Time
	lease       fairshare.Lease
	windowLease fairshare.Lease
	windowBytes int // 0 until the first ReadBody
	isCanceled  atomic.Bool

	start      func(*eventloop.Task) // runHandler, bound once
	onProgress func()                // recordProgressLocked, bound once
	// signal wakes a task that waits outside of the loop.
	signal chan struct{}

	// The session's mutex guards these.
	waiter *eventloop.Task
	body   stream.ReceiveQueue
	// maxWait is the longest that a part of the body has waited for this process.
	maxWait      time.Duration
	unreadSince  time.Time
	transfer     stream.Transfer
	progressedAt time.Time // of transfer
	isAnswered   bool      // The first frame of the response is queued.
}

func newRequest(s *session, frame stream.Frame, lease fairshare.Lease) *Request {
	r := requestPool.Get().(*Request)
	if r.start == nil {
		r.start, r.onProgress, r.signal = r.runHandler, r.recordProgressLocked, make(chan struct{}, 1)
	}
	headerSize := len(frame.Header)
	r.content = append(buffer.GetCopy(frame.Header, headerSize+len(frame.Body)), frame.Body...)
	frame.Header, frame.Body = r.content[:headerSize:headerSize], r.content[headerSize:]
	r.Frame, r.StartedAt, r.session, r.arrivalTime, r.lease = frame, s.input.readAt, s, s.input.getArrivalTime(), lease
	r.body.IsComplete, r.maxWait = frame.IsLast, r.StartedAt.Sub(r.arrivalTime)
	r.transfer = stream.Transfer{ID: frame.ID, Credit: stream.InitialResponseCredit, OnProgress: r.onProgress}
	return r
}

func (r *Request) runHandler(task *eventloop.Task) { r.session.server.handler(task, r) }

// GetArrivalTime returns a time before the arrival of what has been read of the request.
func (r *Request) GetArrivalTime() time.Time { return r.arrivalTime }

// IsDisconnected reports whether the client has canceled the request or left. If not, doing so wakes task.
func (r *Request) IsDisconnected(task *eventloop.Task) bool {
	r.session.mutex.Lock()
	defer r.session.mutex.Unlock()
	r.waiter = task
	return r.isCanceled.Load()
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
	r.session.output.RemoveTransfer(&r.transfer)
	r.wakeLocked()
}

func (r *Request) wakeLocked() {
	if r.waiter != nil {
		r.waiter.Wake()
	}
	select {
	case r.signal <- struct{}{}:
	default:
	}
}

// waitLocked releases the session's mutex until isDone, the cancellation or deadline. A detached task stays detached.
func (r *Request) waitLocked(task *eventloop.Task, deadline time.Time, isDone func() bool) error {
	mutex := &r.session.mutex
	for !r.isCanceled.Load() && !isDone() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		r.waiter = task
		mutex.Unlock()
		if task.IsDetached() {
			select {
			case <-r.signal:
			case <-time.After(timeout):
			}
		} else {
			task.WaitUntil(deadline, r.takeSignal)
		}
		mutex.Lock()
	}
	if r.isCanceled.Load() {
		return errCanceled
	}
	return nil
}

func (r *Request) takeSignal() bool {
	select {
	case <-r.signal:
		return true
	default:
		return false
	}
}

func (r *Request) addDataLocked(frame stream.Frame) error {
	if r.body.Len() == 0 {
		r.unreadSince = r.session.input.getArrivalTime()
	}
	defer r.wakeLocked()
	return r.body.AddData(frame)
}

// ReadBody returns the bytes that follow Frame.Body, and io.EOF with the last ones. Its first call grants the credit
// for them, so the client sends nothing more of a request that is refused.
func (r *Request) ReadBody(task *eventloop.Task, destination []byte, deadline time.Time) (int, error) {
	s := r.session
	if r.windowBytes == 0 {
		r.windowBytes = narrowWindowBytes
		if lease, ok := s.server.windowMemory.TryAcquire(s.shareID, wideWindowBytes); ok {
			r.windowLease, r.windowBytes = lease, wideWindowBytes
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	freeBytes := r.windowBytes - r.body.Len() - r.body.Credit
	if freeBytes >= r.windowBytes/4 && !r.body.IsComplete && !r.isCanceled.Load() {
		r.body.Credit += freeBytes
		s.output.AddCredit(r.Frame.ID, freeBytes)
		s.wakeWriterLocked()
	}
	if err := r.waitLocked(task, deadline, func() bool { return r.body.Len() > 0 || r.body.IsComplete }); err != nil {
		return 0, err
	}
	count, now := r.body.MoveTo(destination), time.Now()
	r.maxWait = max(r.maxWait, now.Sub(r.unreadSince))
	if r.arrivalTime = now.Add(-r.maxWait); r.body.Len() == 0 && r.body.IsComplete {
		r.windowLease.Release()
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
	// A reset without a response would state that the request had no effect.
	if s.output.RemoveTransfer(&r.transfer); r.isAnswered && r.transfer.RemainingBytes > 0 && !r.isCanceled.Load() {
		s.output.AddFrame(stream.Frame{Type: stream.TypeReset, ID: r.Frame.ID})
	}
	if r.IsSuccessful && r.StartedAt.After(s.succeededAt) {
		s.succeededAt = r.StartedAt
	}
	delete(s.requests, r.Frame.ID)
	s.unsentLeases = append(s.unsentLeases, r.lease)
	s.returnedCredit++
	s.wakeWriterLocked()
	s.recordIdlenessLocked()
	s.mutex.Unlock()

	r.windowLease.Release()
	r.body.Reset()
	buffer.Put(r.content)
	r.Frame, r.session, r.content, r.waiter, r.windowBytes = stream.Frame{}, nil, nil, nil, 0
	r.IsSuccessful, r.isAnswered = false, false
	r.isCanceled.Store(false)
	requestPool.Put(r)
}
