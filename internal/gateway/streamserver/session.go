package streamserver

import (
	"errors"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// A task leaves the event loop once it has moved more bytes without a wait.
	maxOnLoopBytes = 128 << 10
	// errorFrameTimeout bounds the wait for a client that does not read why its stream ends.
	errorFrameTimeout = time.Second
)

// session is one stream. Its reader task starts a task for each request, and its writer task sends what those queue.
//
// The reader never waits for a request or for the writer, so a credit or a reset always gets through. The client's
// input is bounded by its credits, and the output too: a request's credit returns only with the write of its response.
type session struct {
	server        *Server
	connection    Connection
	shareID       uint64 // in the server's pools
	reader        *eventloop.Task
	input         inputState
	writerDone    eventloop.Event
	transferTurns *fairshare.Pool

	mutex    sync.Mutex
	writer   *eventloop.Task // nil unless it waits for output
	requests map[uint32]*Request
	output   stream.SendQueue
	// unsentLeases are those of the requests whose responses are in output.
	unsentLeases []fairshare.Lease
	// credit is the number of requests that the client may start. The next write adds returnedCredit,
	// which is negative while extraCredit is being withdrawn.
	credit, returnedCredit, extraCredit int
	isCreditCheckScheduled              bool
	limiter                             limiter
	// idleCount counts the requests between ReleaseMemory and RestoreMemory.
	idleCount int
	// Only the latest ping is answered, so that pings need no credit.
	pongID  uint32
	hasPong bool
	// succeededAt is the start of the latest request that has succeeded, or else that of the stream.
	succeededAt time.Time
	// idleSince is set while a draining stream has no requests.
	idleSince            time.Time
	isDraining, isClosed bool
}

func newSession(server *Server, reader *eventloop.Task, connection Connection, shareID uint64) *session {
	s := &session{
		server: server, connection: connection, shareID: shareID, reader: reader,
		requests: map[uint32]*Request{}, credit: requestCredit, succeededAt: time.Now(), input: inputState{readAt: time.Now()},
		transferTurns: fairshare.NewPool(transferTurnBytes),
	}
	s.output.AddCredit(0, requestCredit)
	return s
}

func (s *session) run() {
	s.server.loop.Go(s.writeOutput)
	violation, isViolation := errors.AsType[protocolError](s.readInput())
	s.mutex.Lock()
	if isViolation {
		s.output.AddFrame(stream.Frame{Type: stream.TypeError, Body: []byte(violation.Error())})
	}
	s.closeLocked()
	s.mutex.Unlock()
	if !isViolation || !s.writerDone.WaitUntil(s.reader, time.Now().Add(errorFrameTimeout)) {
		s.connection.Abort()
	}
	s.writerDone.Wait(s.reader)
	if s.connection.Join(); isViolation {
		s.connection.Drain(s.server.isStopping)
	}
	s.reader.WaitUntil(time.Time{}, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.requests) == 0
	})
	releaseLeases(s.unsentLeases)
	s.connection.Close()
}

// closeLocked cancels the open requests. They add no more output.
func (s *session) closeLocked() {
	s.isClosed = true
	for _, request := range s.requests {
		request.cancelLocked()
	}
	s.wakeWriterLocked()
}

func (s *session) startDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining && !s.isClosed {
		s.isDraining = true
		s.addFrameLocked(stream.Frame{Type: stream.TypeDrain})
		s.recordIdlenessLocked()
	}
}

// recordIdlenessLocked follows the end of a request.
func (s *session) recordIdlenessLocked() {
	if len(s.requests) == 0 && (s.isDraining || s.isClosed) {
		s.idleSince = time.Now()
		s.reader.Wake()
	}
}

func (s *session) addFrameLocked(frame stream.Frame) {
	s.output.AddFrame(frame)
	s.wakeWriterLocked()
}

// wakeWriterLocked queues the writer behind the loop's current jobs, so the responses of one round share a write.
func (s *session) wakeWriterLocked() {
	if s.writer != nil {
		s.writer.Wake()
		s.writer = nil
	}
}

func (s *session) writeOutput(task *eventloop.Task) {
	defer s.writerDone.Set()
	var output []byte
	var leases []fairshare.Lease
	var isSlow, isLast bool
	var movedBytes int
	takeOutput := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addControlFramesLocked()
		if !s.output.HasOutput() && !s.isClosed {
			s.writer, movedBytes = task, 0
			return false
		}
		output, isLast = s.output.TakeOutput(isSlow), s.isClosed
		leases, s.unsentLeases = s.unsentLeases, leases[:0]
		return true
	}
	for !isLast {
		task.WaitUntil(time.Time{}, takeOutput)
		if movedBytes += len(output); movedBytes > maxOnLoopBytes {
			task.Detach()
		}
		var err error
		isSlow, err = s.connection.Write(task, output)
		buffer.Put(output)
		if releaseLeases(leases); err != nil {
			s.connection.Abort() // The reader then ends too.
			return
		}
	}
}

func (s *session) addControlFramesLocked() {
	if s.isClosed {
		return
	}
	// A draining stream gets no more credit, so it ends even if its client ignores the drain.
	if s.returnedCredit > 0 && !s.isDraining {
		s.output.AddCredit(0, s.returnedCredit)
		s.credit, s.returnedCredit = s.credit+s.returnedCredit, 0
	}
	if s.limiter.updateLimit(s.input.readAt, len(s.requests)-s.idleCount, s.transferTurns.CountAllWaiters()) {
		s.output.AddLimit(s.limiter.limit + s.idleCount)
	}
	if s.hasPong {
		s.output.AddFrame(stream.Frame{Type: stream.TypePong, ID: s.pongID})
		s.hasPong = false
	}
}

func releaseLeases(leases []fairshare.Lease) {
	for index := range leases {
		leases[index].Release()
	}
}
