package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// responseWindowBytes bounds the unread part of a response whose caller reads.
	responseWindowBytes = 4 << 20
	// A slow reader renews the credit this often, because a gateway ends a response that gets none.
	creditInterval = time.Second
)

var errCallClosed = errors.New("the call is closed")

// Request is what a Call sends.
type Request struct {
	// Header is the start line and the fields, with at most MaxHeaderBytes.
	Header []byte
	// Body must not change until the call is closed.
	Body []byte
	// Tenant is any text that is equal for the requests of one tenant.
	Tenant string
	// WaitsForCredit is for a caller that would repeat a refused request. It then waits as it would in the gateway's backlog.
	WaitsForCredit bool
	// OnProgress, unless nil, is called while the request or its response moves, or waits for others that do.
	// It must not block.
	OnProgress func()
}

// Call is one request and its response. It belongs to one goroutine at a time, and can be started again after Close.
type Call struct {
	conn       *Conn
	ctx        context.Context
	signal     chan struct{}
	tenant     string
	onProgress func()
	onSent     func() // reportProgress, bound once
	isReading  bool   // A signal has been taken, so the response may have bytes without another.

	// The mutex of conn guards these until isEnded is set, and they then belong to the caller. So a call with a small response
	// takes the mutex only to start. With more, the mutex would limit a stream to about 70,000 requests per second.
	isEnded               atomic.Bool
	startedAt, creditedAt time.Time
	transfer              Transfer
	response              ReceiveQueue
	headerSize, bodyBytes int
	isAnswered            bool
	err                   error // io.EOF after a whole response; nil while the call is among those of conn
}

// Start sends request. After an error nothing was sent. Otherwise the caller closes call.
func (c *Conn) Start(ctx context.Context, call *Call, request Request) error {
	if len(request.Header) > MaxHeaderBytes {
		return fmt.Errorf("the header is %d bytes; the limit is %d", len(request.Header), MaxHeaderBytes)
	}
	if call.signal == nil {
		call.signal, call.onSent = make(chan struct{}, 1), call.reportProgress
	}
	call.ctx, call.isReading = ctx, false
	now := time.Now()
	c.mutex.Lock()
	var err error
	switch {
	case c.isRetired.Load():
		err = errRetired
	case len(c.waiting[request.Tenant]) == 0 && c.hasRoomLocked(&request, now):
		c.openCallLocked(call, request, now)
	case request.WaitsForCredit:
		return c.waitAndUnlock(ctx, call, request)
	default:
		err = ErrNoCredit
	}
	c.mutex.Unlock()
	return err
}

func (c *Conn) openCallLocked(call *Call, request Request, now time.Time) {
	inlineSize := len(request.Body)
	if inlineSize > MaxInlineBytes {
		inlineSize = 0
	}
	for c.lastID++; c.lastID == 0 || c.calls[c.lastID] != nil; {
		c.lastID++
	}
	call.conn, call.tenant, call.onProgress = c, request.Tenant, request.OnProgress
	call.startedAt, call.creditedAt, call.isAnswered, call.err = now, now, false, nil
	call.isEnded.Store(false)
	rest := request.Body[inlineSize:]
	call.transfer = Transfer{ID: c.lastID, Data: rest, RemainingBytes: len(rest), OnProgress: call.onSent}
	c.calls[c.lastID], c.credit, c.usedAt = call, c.credit-1, now
	c.openCounts[request.Tenant]++
	c.addFrameLocked(Frame{
		Type: TypeMessage, IsLast: len(rest) == 0, ID: c.lastID, Header: request.Header, Body: request.Body[:inlineSize],
	})
}

func (c *Call) reportProgress() {
	if c.onProgress != nil {
		c.onProgress()
	}
}

func (c *Call) addResponseLocked(frame Frame) error {
	if c.isAnswered != (frame.Type == TypeData) {
		return fmt.Errorf("the response with the id %d has no header, or two", frame.ID)
	}
	if frame.Type == TypeMessage {
		c.isAnswered, c.headerSize, c.response.Credit = true, len(frame.Header), InitialResponseCredit
		c.bodyBytes = 0
		c.response.AddMessage(frame.Header, frame.Body, frame.IsLast)
		c.conn.output.RemoveTransfer(&c.transfer)
	} else if err := c.response.AddData(frame); err != nil {
		return err
	}
	if c.bodyBytes += len(frame.Body); frame.IsLast {
		c.endLocked(io.EOF)
	} else {
		notify(c.signal)
	}
	return nil
}

// endLocked leaves the bytes that have arrived for Read.
func (c *Call) endLocked(err error) {
	conn := c.conn
	c.err = err
	conn.output.RemoveTransfer(&c.transfer)
	delete(conn.calls, c.transfer.ID)
	if count := conn.openCounts[c.tenant]; count > 1 {
		conn.openCounts[c.tenant] = count - 1
	} else {
		delete(conn.openCounts, c.tenant)
	}
	c.isEnded.Store(true)
	if notify(c.signal); conn.isRetired.Load() {
		conn.retireLocked()
	}
}

// waitForInput returns once the response has unread bytes or has ended. In the first case it holds the mutex of conn.
func (c *Call) waitForInput() (isLocked bool, err error) {
	for mayHaveInput := c.isReading; !c.isEnded.Load(); mayHaveInput = true {
		if mayHaveInput {
			if c.conn.mutex.Lock(); c.response.Len() > 0 {
				return true, nil
			}
			c.conn.mutex.Unlock()
		}
		select {
		case <-c.signal:
			c.isReading = true
		case <-c.ctx.Done():
			return false, context.Cause(c.ctx)
		}
	}
	return false, nil
}

// ReadHeader precedes Read, and returns the response's status line and fields.
func (c *Call) ReadHeader() ([]byte, error) {
	if isLocked, err := c.waitForInput(); err != nil {
		return nil, err
	} else if isLocked {
		defer c.conn.mutex.Unlock()
	}
	if !c.isAnswered {
		return nil, c.err
	}
	header := make([]byte, c.headerSize)
	c.response.MoveTo(header)
	return header, nil
}

// Read returns the response as HTTP/1.1 would carry it, without the header if ReadHeader has taken that.
func (c *Call) Read(destination []byte) (int, error) {
	if isLocked, err := c.waitForInput(); err != nil {
		return 0, err
	} else if isLocked {
		defer c.conn.mutex.Unlock()
	}
	if c.response.Len() == 0 {
		return 0, c.err
	}
	count := c.response.MoveTo(destination)
	if c.err == nil {
		c.renewCreditLocked()
	}
	return count, nil
}

func (c *Call) renewCreditLocked() {
	freeBytes := responseWindowBytes - c.response.Len() - c.response.Credit
	// A credit frame wakes the gateway, and most responses fit the initial credit.
	isWorthwhile := freeBytes >= responseWindowBytes/4 && c.bodyBytes >= InitialResponseCredit/2
	if isWorthwhile || freeBytes > 0 && time.Since(c.creditedAt) >= creditInterval {
		c.response.Credit, c.creditedAt = c.response.Credit+freeBytes, time.Now()
		c.conn.output.AddCredit(c.transfer.ID, freeBytes)
		notify(c.conn.hasOutput)
	}
}

// Close cancels the request unless its response is complete. A canceled write may still take effect.
func (c *Call) Close() error {
	if c.conn == nil {
		return nil
	}
	if !c.isEnded.Load() {
		c.conn.mutex.Lock()
		defer c.conn.mutex.Unlock()
	}
	if c.err == nil {
		c.conn.addFrameLocked(Frame{Type: TypeReset, ID: c.transfer.ID})
		c.endLocked(errCallClosed)
	}
	c.response.Reset()
	c.err = errCallClosed
	return nil
}
