package stream

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	clientReadBufferBytes = 4 * MaxChunkBytes
	// A write that takes slowWriteTime has waited for the network.
	slowWriteTime = 10 * time.Millisecond

	checkInterval = time.Second
	// A client pings after pingDelay without input while it has open requests. Without an answer it retires the stream
	// after pongTimeout, so that new requests get a new connection, which a proxy may give to another gateway.
	pingDelay   = 2 * time.Second
	pongTimeout = 3 * time.Second
	// A stream is closed after silenceTimeout without input, or idleTimeout without requests.
	silenceTimeout = time.Minute
	idleTimeout    = 30 * time.Second

	// progressInterval bounds how often the waiting calls learn that others progress.
	progressInterval = 50 * time.Millisecond
)

var (
	// ErrNoCredit means that the request was not sent, because the stream or its tenant has too many open ones.
	ErrNoCredit = errors.New("the tenant has its share of the requests that the gateway accepts on the stream")
	// ErrRefused means that the gateway had no memory for the request, which had no effect.
	ErrRefused = errors.New("the gateway has no memory for further requests of the stream")

	errRetired = errors.New("the stream takes no more requests")
)

// Conn is a client's end of a stream. It is safe for concurrent use.
//
// Its reader goroutine never waits for a caller: each response is bounded by the credit that its caller has granted.
type Conn struct {
	socket    io.ReadWriteCloser
	hasOutput chan struct{}
	closed    chan struct{}

	mutex  sync.Mutex
	output SendQueue
	calls  map[uint32]*Call
	// openCounts has the number of calls of each tenant that has any.
	openCounts  map[string]int
	credit      int
	lastID      uint32
	limit       int // of the last TypeLimit frame
	limitEndsAt time.Time
	// waiting has the calls that wait for credit by tenant, and turns those tenants.
	waiting map[string][]*waitingCall
	turns   []string
	// A retired stream takes no more requests, and is closed after the open ones.
	isRetired atomic.Bool
	err       error // why it is closed

	readAt, usedAt, pingedAt, progressReportedAt time.Time
}

// NewConn takes a connection after the status 101, and waits for the gateway's first credit.
func NewConn(socket io.ReadWriteCloser) (*Conn, error) {
	first := make([]byte, PrefixBytes+creditBytes)
	_, err := io.ReadFull(socket, first)
	frame, length, _ := DecodeFrame(first)
	if err == nil && (length == 0 || frame.Type != TypeCredit) {
		err = fmt.Errorf("the stream starts with %q; expected a credit frame", first)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	c := &Conn{
		socket: socket, hasOutput: make(chan struct{}, 1), closed: make(chan struct{}), credit: frame.GetCredit(),
		calls: map[uint32]*Call{}, openCounts: map[string]int{}, waiting: map[string][]*waitingCall{},
		readAt: time.Now(), usedAt: time.Now(),
	}
	go func() { c.fail(c.readFrames()) }()
	go c.writeFrames()
	go c.checkContinually()
	return c, nil
}

// Retire closes the stream once its open requests have ended.
func (c *Conn) Retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retireLocked()
}

func (c *Conn) retireLocked() {
	c.isRetired.Store(true)
	if c.startWaitingLocked(c.readAt); len(c.calls) == 0 {
		c.failLocked(errRetired)
	}
}

func (c *Conn) fail(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failLocked(cause)
}

func (c *Conn) failLocked(cause error) {
	if c.err != nil {
		return
	}
	c.isRetired.Store(true)
	c.startWaitingLocked(c.readAt)
	c.err = fmt.Errorf("the stream has ended: %w", cause)
	for _, call := range c.calls {
		call.endLocked(c.err)
	}
	close(c.closed)
}

// checkContinually also closes the socket, which may block while TLS says goodbye.
func (c *Conn) checkContinually() {
	defer c.socket.Close()
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ticks:
			c.checkLiveness(time.Now())
		case <-c.closed:
			return
		}
	}
}

func (c *Conn) checkLiveness(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startWaitingLocked(now) // The limit may have ended.
	isPinged := c.pingedAt.After(c.readAt)
	switch {
	case isPinged && now.Sub(c.pingedAt) >= silenceTimeout:
		c.failLocked(fmt.Errorf("the gateway has not answered a ping for %s", silenceTimeout))
	case isPinged && now.Sub(c.pingedAt) >= pongTimeout, len(c.calls) == 0 && now.Sub(c.usedAt) >= idleTimeout:
		c.retireLocked()
	case !isPinged && now.Sub(c.readAt) >= pingDelay && (len(c.calls) > 0 || c.usedAt.After(c.readAt)):
		c.pingedAt = now
		c.addFrameLocked(Frame{Type: TypePing})
	}
}

func (c *Conn) addFrameLocked(frame Frame) {
	c.output.AddFrame(frame)
	notify(c.hasOutput)
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *Conn) writeFrames() {
	for isSlow := false; ; {
		select {
		case <-c.hasOutput:
		case <-c.closed:
			return
		}
		runtime.Gosched() // Otherwise this runs ahead of the other callers that are ready, and each gets a write of its own.
		c.mutex.Lock()
		output := c.output.TakeOutput(isSlow)
		if c.output.HasOutput() {
			notify(c.hasOutput)
		}
		c.mutex.Unlock()
		if len(output) == 0 {
			continue
		}
		startedAt := time.Now()
		if _, err := c.socket.Write(output); err != nil {
			c.Retire() // The reader still delivers the responses that have arrived, and then fails too.
			return
		}
		isSlow = time.Since(startedAt) >= slowWriteTime
		buffer.Put(output)
	}
}

func (c *Conn) readFrames() error {
	content := make([]byte, clientReadBufferBytes)
	for length := 0; ; {
		count, readErr := c.socket.Read(content[length:])
		rest, err := c.handleFrames(content[:length+count])
		if length = copy(content, rest); err != nil {
			return err
		} else if errors.Is(readErr, io.EOF) {
			return io.ErrUnexpectedEOF // A reader of a response must not take it for the end.
		} else if readErr != nil {
			return readErr
		}
	}
}

// handleFrames returns the incomplete frame at the end of content.
func (c *Conn) handleFrames(content []byte) (rest []byte, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readAt = time.Now()
	for {
		frame, length, err := DecodeFrame(content)
		if err != nil || length == 0 {
			c.startWaitingLocked(c.readAt)
			return content, err
		}
		if err := c.handleFrameLocked(frame); err != nil {
			return nil, err
		}
		content = content[length:]
	}
}

// handleFrameLocked ignores a frame for a call that has ended, because the gateway may not have known that.
func (c *Conn) handleFrameLocked(frame Frame) error {
	call := c.calls[frame.ID]
	switch {
	case frame.Type == TypeCredit && frame.ID == 0:
		c.credit += min(frame.GetCredit(), MaxCredit-c.credit)
	case frame.Type == TypeLimit:
		c.limit, c.limitEndsAt = frame.GetCredit(), c.readAt.Add(LimitLifetime)
	case frame.Type == TypePing:
		c.addFrameLocked(Frame{Type: TypePong, ID: frame.ID})
	case frame.Type == TypeDrain:
		c.retireLocked()
	case frame.Type == TypeError:
		return fmt.Errorf("the gateway reports: %.500s", frame.Body)
	case call == nil:
	case frame.Type == TypeMessage || frame.Type == TypeData:
		c.reportProgressLocked(call, frame.Type)
		return call.addResponseLocked(frame)
	case frame.Type == TypeCredit:
		c.output.GrantCredit(&call.transfer, frame)
		notify(c.hasOutput)
	case frame.Type == TypeReset && call.isAnswered:
		call.endLocked(fmt.Errorf("the gateway has ended the response early: %w", io.ErrUnexpectedEOF))
	case frame.Type == TypeReset:
		call.endLocked(ErrRefused)
	}
	return nil
}

// reportProgressLocked tells the calls whose frames may be queued behind a frame of current. A call that later ones
// overtake is not among them, so a busy stream does not hide that it has stalled.
func (c *Conn) reportProgressLocked(current *Call, frameType Type) {
	if c.readAt.Sub(c.progressReportedAt) < progressInterval {
		return
	}
	c.progressReportedAt = c.readAt
	for _, call := range c.calls {
		isBehind := !call.isAnswered && current.startedAt.Sub(call.startedAt) < progressInterval
		if frameType == TypeData {
			isBehind = call.isAnswered && call.response.Credit > 0
		}
		if isBehind {
			call.reportProgress()
		}
	}
}
