package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// After a failed dial, calls fail at once for this long.
	redialDelay = 50 * time.Millisecond
	idleTimeout = 2 * time.Minute
)

var errIdle = errors.New("idle timeout")

// responseHandler gets an attachment only with a nil error.
type responseHandler func(message []byte, attachment *AttachmentReader, err error)

type pendingCall struct {
	done  responseHandler
	timer *eventloop.Timer
}

// clientConnection queues frames from its creation, and sends them once its dial has succeeded.
type clientConnection struct {
	loop      *eventloop.Loop
	target    Target
	relay     Target // zero for a direct connection
	admission Admission
	queue     *sendQueue
	wasUsed   atomic.Bool
	// newestAnsweredID is the highest call id of a response.
	newestAnsweredID atomic.Uint32
	responseCount    atomic.Uint64

	mutex      sync.Mutex
	socket     *secureSocket
	calls      map[uint32]pendingCall
	lastCallID uint32
	failure    error
	// greetedVersion is at most the admission's version at the last greeting.
	greetedVersion uint64
}

func newClientConnection(loop *eventloop.Loop, target Target, admission Admission) *clientConnection {
	c := &clientConnection{
		loop: loop, target: target, admission: admission, queue: newSendQueue(loop), calls: map[uint32]pendingCall{},
		greetedVersion: admission.GetVersion(),
	}
	c.queue.onExpired = func(callID uint32) {
		// The writer may hold c.mutex.
		go c.failCall(callID, Errorf(CodeUnavailable, "request to %s was not sent: it was queued for over half of its timeout", target.Address))
	}
	return c
}

func (c *clientConnection) run(dial func(target, relay Target) (*secureSocket, error)) {
	socket, err := dial(c.target, c.relay)
	if err != nil {
		c.fail(err)
		time.Sleep(redialDelay)
		return
	}
	defer socket.abort()
	c.mutex.Lock()
	c.socket = socket
	hasFailed := c.failure != nil
	c.mutex.Unlock()
	if hasFailed {
		return
	}
	// Frames may have been queued after the peer was superseded.
	if err := socket.checkPeer(c.admission); err != nil {
		c.fail(err)
		return
	}
	time.AfterFunc(idleTimeout, c.closeIfIdle)
	c.fail(c.queue.runConnection(socket, func(*eventloop.Task) error { return c.readResponses(socket) }))
}

func (c *clientConnection) closeIfIdle() {
	c.mutex.Lock()
	isIdle, hasFailed := !c.wasUsed.Swap(false) && len(c.calls) == 0, c.failure != nil
	c.mutex.Unlock()
	if isIdle {
		c.fail(errIdle)
	} else if !hasFailed {
		time.AfterFunc(idleTimeout, c.closeIfIdle)
	}
}

func (c *clientConnection) readResponses(socket *secureSocket) error {
	reader, attachment := frameReader{source: socket}, &AttachmentReader{source: socket, peerName: socket.peer.Name}
	for {
		frame, message, err := reader.readFrame()
		if err == nil {
			err = socket.checkPeer(c.admission)
		}
		if err != nil {
			return err
		}
		c.responseCount.Add(1)
		attachment.remainingBytes = frame.attachmentSize
		if !c.hasAnswerAfter(frame.callID) {
			c.newestAnsweredID.Store(frame.callID)
		}
		call, ok := c.takeCall(frame.callID)
		switch {
		case !ok:
		case Code(frame.kind) == codeOK:
			call.done(message, attachment, nil)
		default:
			call.done(nil, nil, decodeError(Code(frame.kind), message))
		}
		if err := attachment.discardRest(); err != nil {
			return err
		}
	}
}

func (c *clientConnection) send(methodID uint8, request Encodable) error {
	c.wasUsed.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version := c.admission.GetVersion(); version != c.greetedVersion {
		if c.socket != nil {
			if err := c.socket.checkPeer(c.admission); err != nil {
				c.socket.abort()
				return err
			}
		}
		if err := c.queue.push(0, greetingKind, rawMessage(c.admission.BuildGreeting()), Attachments{}); err != nil {
			return err
		}
		c.greetedVersion = version
	}
	return c.queue.push(0, methodID, request, Attachments{})
}

// startCall calls done once, unless the caller takes the call first. A timeout of 0 is unlimited.
func (c *clientConnection) startCall(methodID uint8, request Encodable, attachments [][]byte, timeout time.Duration, done responseHandler) uint32 {
	c.wasUsed.Store(true)
	c.mutex.Lock()
	if failure := c.failure; failure != nil {
		c.mutex.Unlock()
		done(nil, nil, Errorf(CodeUnavailable, "connection to %s: %v", c.target.Address, failure))
		return 0
	}
	c.lastCallID = max(c.lastCallID+1, 1)
	callID, call := c.lastCallID, pendingCall{done: done}
	var sendDeadline time.Time
	if timeout > 0 {
		call.timer = c.loop.NewTimer(func() {
			c.failCall(callID, Errorf(CodeUnknown, "no response from %s within %s", c.target.Address, timeout))
		})
		now := time.Now()
		call.timer.Set(now.Add(timeout))
		if len(attachments) > 0 {
			// Otherwise a long queue would spend the link on requests that time out, and on their retries.
			sendDeadline = now.Add(timeout / 2)
		}
	}
	c.calls[callID] = call
	// Encoding under the mutex keeps a timeout from handing request back to the caller meanwhile.
	err := c.queue.pushExpiring(callID, methodID, request, Attachments{Parts: attachments}, sendDeadline)
	c.mutex.Unlock()
	if err != nil {
		c.failCall(callID, err)
	}
	return callID
}

func (c *clientConnection) takeCall(callID uint32) (pendingCall, bool) {
	c.mutex.Lock()
	call, ok := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if call.timer != nil {
		call.timer.Stop()
	}
	return call, ok
}

func (c *clientConnection) failCall(callID uint32, err error) {
	if call, ok := c.takeCall(callID); ok {
		call.done(nil, nil, err)
	}
}

// fail ends the connection. Only its first cause counts.
func (c *clientConnection) fail(cause error) {
	c.mutex.Lock()
	if c.failure != nil {
		c.mutex.Unlock()
		return
	}
	calls, socket := c.calls, c.socket
	c.failure, c.calls = cause, nil
	c.mutex.Unlock()

	c.queue.close()
	code := CodeUnavailable // without a socket, no frame was written
	if socket != nil {
		socket.abort()
		code = CodeUnknown
	}
	err := Errorf(code, "connection to %s: %v", c.target.Address, cause)
	for _, call := range calls {
		if call.timer != nil {
			call.timer.Stop()
		}
		call.done(nil, nil, err)
	}
}
