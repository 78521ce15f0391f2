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

// After maxReadGap without a read, a full socket buffer may have held input back in the sender for as long.
const maxReadGap = 3 * time.Second

// inputMark states that the input from offset on entered the socket after since.
type inputMark struct {
	offset int64
	since  eventloop.Instant
}

// inputAge bounds how long a connection's input waited in the kernel, by the last time at which the process saw
// that there was none. See journal/write-deadlines.md.
type inputAge struct {
	// reportedSince precedes the arrival of the input that the Poller has seen since the last read.
	reportedSince atomic.Int64

	lastSince  eventloop.Instant // precedes the arrival of the last bytes that were read
	lastReadAt eventloop.Instant
	maxWait    int64 // among the reads since the release
	offset     int64 // the number of bytes read
	// marks cover the unread input while each read fills its buffer, and so may leave older input behind.
	marks []inputMark
	// isHeldBack gives all input the age of marks[0], until a read has emptied the socket.
	isHeldBack bool
}

// beginRead returns a time before the arrival of all unread input. polledAt is read before the call.
func (a *inputAge) beginRead(polledAt eventloop.Instant) eventloop.Instant {
	since := polledAt
	if reported := a.reportedSince.Swap(0); reported != 0 {
		since = min(since, reported)
	}
	if len(a.marks) > 0 {
		since = min(since, a.marks[0].since)
	}
	return since
}

func (a *inputAge) finishRead(since eventloop.Instant, count, capacity, descriptor int) {
	unreadSince := max(since, a.lastReadAt)
	if count > 0 {
		a.lastSince, a.lastReadAt = since, eventloop.GetInstant()
		a.maxWait = max(a.maxWait, a.lastReadAt-since)
	}
	switch a.offset += int64(count); {
	case count < capacity:
		a.marks, a.isHeldBack = nil, false
	case a.isHeldBack || time.Duration(a.lastReadAt-unreadSince) >= maxReadGap:
		a.marks, a.isHeldBack = append(a.marks[:0], inputMark{a.offset, since}), true
	default:
		if len(a.marks) == 0 {
			a.marks = append(a.marks, inputMark{a.offset, since})
		}
		a.marks = append(a.marks, inputMark{a.offset + int64(countUnreadBytes(descriptor)), a.lastReadAt})
		for len(a.marks) > 1 && a.marks[1].offset <= a.offset {
			a.marks = a.marks[1:]
		}
	}
}

// forgetInput keeps the age of input that has been read from passing to the next request.
func (a *inputAge) forgetInput() {
	a.reportedSince.Store(0)
	a.marks, a.isHeldBack = nil, false
}

// GetReceivedByteCount returns the number of bytes that have been read from the socket.
func (c *PolledConn) GetReceivedByteCount() int64 { return c.age.offset }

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
	return &Acceptor{listener: bound.(listener), countedAt: bound.(listener).openedAt}
}

// Accept waits for the next connection.
func (a *Acceptor) Accept() (net.Conn, error) {
	for {
		if connection, err := a.acceptUntil(time.Now().Add(idleCheckInterval)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return connection, err
		}
	}
}

func (a *Acceptor) acceptUntil(deadline time.Time) (net.Conn, error) {
	if a.pendingCount <= 0 {
		a.countPending()
	}
	_ = a.listener.SetDeadline(deadline) // Accept reports a closed listener
	connection, err := a.listener.Accept()
	if err == nil {
		connection.(*Conn).queuedSince = a.pendingSince
		a.pendingCount--
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		a.pendingCount = min(a.pendingCount, a.listener.countQueued())
	}
	return connection, err
}

// countPending lets the bound advance even if the queue is never empty.
func (a *Acceptor) countPending() {
	a.pendingSince, a.countedAt = a.countedAt, eventloop.GetInstant()
	if a.pendingCount = a.listener.countQueued(); a.pendingCount == 0 {
		a.pendingSince = a.countedAt
	}
}
