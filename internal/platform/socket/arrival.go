package socket

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// An idle Poller and an idle Acceptor look at their queues this often. An arrival time is up to twice that early.
const idleCheckInterval = 100 * time.Millisecond

// inputAge bounds how long a connection's input waited in the kernel, by the last time at which the process saw
// that there was none. See journal/write-deadlines.md.
type inputAge struct {
	// reportedSince precedes the arrival of the input that the Poller has seen since the last read.
	reportedSince atomic.Int64

	lastSince  eventloop.Instant // precedes the arrival of the last bytes that were read
	lastReadAt eventloop.Instant
	mayHaveOld bool  // the last read filled its buffer, so the socket may hold more input of that age
	maxWait    int64 // among the reads of the current request
}

// beginRead returns a time before the arrival of all unread input. polledAt is read before the call.
func (a *inputAge) beginRead(polledAt eventloop.Instant) eventloop.Instant {
	since := polledAt
	if reported := a.reportedSince.Swap(0); reported != 0 {
		since = min(since, reported)
	}
	if a.mayHaveOld {
		since = min(since, a.lastSince)
	}
	return since
}

func (a *inputAge) finishRead(since eventloop.Instant, count, capacity int) {
	a.mayHaveOld = count == capacity
	if count > 0 {
		a.lastSince, a.lastReadAt = since, eventloop.GetInstant()
		a.maxWait = max(a.maxWait, a.lastReadAt-since)
	}
}

// forgetInput keeps the age of input that has been read from passing to the next request.
func (a *inputAge) forgetInput() {
	a.reportedSince.Store(0)
	a.mayHaveOld = false
}

// GetArrivalTime returns the earliest time at which the bytes read so far could have been complete, had none of
// them waited for this process. The longest wait counts, because a full socket buffer also holds back later bytes.
func (c *PolledConn) GetArrivalTime() time.Time {
	return eventloop.ConvertInstant(min(c.age.lastSince, c.age.lastReadAt-c.age.maxWait))
}

// Acceptor accepts connections for a Poller, and notes how long each may have waited in the accept queue.
type Acceptor struct {
	listener listener
	// The first pendingCount connections of the queue entered it between pendingSince and countedAt.
	pendingCount            int
	pendingSince, countedAt eventloop.Instant
}

// NewAcceptor takes a listener of Listen. One goroutine may use the result.
func NewAcceptor(bound net.Listener) *Acceptor {
	return &Acceptor{listener: bound.(listener), countedAt: 1}
}

// Accept waits for the next connection.
func (a *Acceptor) Accept() (net.Conn, error) {
	for {
		if a.pendingCount <= 0 {
			a.countPending()
		}
		_ = a.listener.SetDeadline(time.Now().Add(idleCheckInterval)) // Accept reports a closed listener
		connection, err := a.listener.Accept()
		if err == nil {
			connection.(*Conn).queuedSince = a.pendingSince
			a.pendingCount--
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return connection, err
		}
		a.pendingCount = min(a.pendingCount, a.listener.countQueued())
	}
}

// countPending lets the bound advance even if the queue is never empty.
func (a *Acceptor) countPending() {
	a.pendingSince, a.countedAt = a.countedAt, eventloop.GetInstant()
	if a.pendingCount = a.listener.countQueued(); a.pendingCount == 0 {
		a.pendingSince = a.countedAt
	}
}
