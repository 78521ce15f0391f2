// Package streamserver is the gateway's end of a stream. It has the frames, the credits and the memory of the requests,
// and knows nothing of their meaning. docs/streams.md defines the protocol.
package streamserver

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// requestCredit is the number of requests that one stream may have open, apart from overdue ones. Our client gives
	// one tenant half, which exceeds the 4,096 puts of a restore.
	requestCredit = 10_000

	// All streams share these amounts of memory. A request that finds none is refused, and a body gets a narrow window.
	requestMemoryBytes = 256 << 20
	windowMemoryBytes  = 128 << 20
	// requestOverheadBytes stands for the stack and the state of a request, and covers a short response.
	requestOverheadBytes = 8 << 10
	wideWindowBytes      = 2 << 20
	narrowWindowBytes    = 16 << 10
)

// Connection has the contract of socket.SplitConn, which a simulation replaces.
type Connection interface {
	MayHaveInput() bool
	TryRead(destination []byte) (count int, arrivalTime time.Time, err error)
	Write(writer *eventloop.Task, data []byte) (hasWaited bool, err error)
	Abort()
	Join()
	Drain(isStopping func() bool)
	Close()
}

// Server has the streams of one listener. It is safe for concurrent use.
type Server struct {
	loop                        *eventloop.Loop
	takeRequest                 func() *Request
	requestMemory, windowMemory *fairshare.Pool

	mutex      sync.Mutex
	sessions   map[*session]struct{}
	isDraining bool
}

// New returns a server without streams. takeRequest returns a new or closed Request that has its Work.
func New(loop *eventloop.Loop, takeRequest func() *Request) *Server {
	return &Server{
		loop: loop, takeRequest: takeRequest, sessions: map[*session]struct{}{},
		requestMemory: fairshare.NewPool(requestMemoryBytes), windowMemory: fairshare.NewPool(windowMemoryBytes),
	}
}

// Serve runs in reader, the task that owns an upgraded connection, and closes it once the stream and all its requests have ended.
// The streams of one tenantID have one share of the memory. If that is 0, the stream has a share of its own.
func (s *Server) Serve(reader *eventloop.Task, connection Connection, tenantID uint64) {
	if tenantID == 0 {
		tenantID = rand.Uint64()
	}
	opened := newSession(s, reader, connection, tenantID)
	s.mutex.Lock()
	if s.sessions[opened] = struct{}{}; s.isDraining {
		opened.startDrain()
	}
	s.mutex.Unlock()
	opened.run()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, opened)
}

// Drain asks the clients of all streams, also of later ones, to leave.
func (s *Server) Drain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDraining = true
	for open := range s.sessions {
		open.startDrain()
	}
}

func (s *Server) isStopping() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDraining
}
