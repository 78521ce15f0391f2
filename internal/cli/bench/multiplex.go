package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/congestion"
)

func newStreamDialer(gateway endpoint) *stream.Dialer {
	base := &http.Transport{DialContext: congestion.Dialer{Timeout: dialTimeout}.DialContext, IdleConnTimeout: time.Second}
	return stream.NewDialer(base, gateway.url)
}

// streamedCall is the state of a connection whose requests go over its gateway's stream.
type streamedCall struct {
	stream.Call
	// ctx serves many requests, because a timer for each would cost as much as the rest of it.
	ctx        context.Context
	cancel     context.CancelFunc
	deadlineAt int64
	header     []byte
	body       []byte // from buffer.Get
}

// prepareStream is prepare for a tenant's request. It reports false if the request needs a socket of its own.
func (c *connection) prepareStream(token string, now int64) bool {
	if c.streamed == nil {
		c.streamed = &streamedCall{cancel: func() {}}
	}
	call := c.streamed
	if call.deadlineAt-now < int64(requestTimeout) {
		call.cancel()
		call.deadlineAt = now + int64(requestTimeout+time.Second)
		call.ctx, call.cancel = context.WithTimeoutCause(context.Background(), requestTimeout+time.Second, os.ErrDeadlineExceeded)
	}
	return c.dialer.IsOpen() || c.dialer.Open(call.ctx, "Bearer "+token) == nil
}

// sendStreamed is roundTrip over the stream. It leaves the response's body in c.reader.
func (c *connection) sendStreamed(tail []byte) (responseHeader, error) {
	call := c.streamed
	header, stamp, _ := bytes.Cut(c.request, []byte("\r\n\r\n"))
	startLine, fields, _ := bytes.Cut(header, []byte(versionAndHostName))
	_, fields, _ = bytes.Cut(fields, []byte("\r\n"))
	call.header = append(append(append(append(call.header[:0], startLine...), "\r\n"...), fields...), "\r\n"...)
	if size := len(stamp) + len(tail); size > 0 {
		call.body = append(buffer.GetCopy(stamp, size), tail...)
	}
	request := stream.Request{Header: call.header, Body: call.body, Tenant: c.token}
	err := c.dialer.Start(call.ctx, &call.Call, request, func() string { return "Bearer " + c.token })
	var response responseHeader
	if err == nil {
		if c.reader == nil {
			c.reader = bufio.NewReaderSize(nil, readBufferBytes)
		}
		c.reader.Reset(call)
		response, err = c.readHeader()
	}
	if err != nil {
		c.finishStreamed()
	}
	if errors.Is(err, stream.ErrNoCredit) || errors.Is(err, stream.ErrRefused) {
		err = newStatusError(http.StatusServiceUnavailable, []byte(err.Error()))
	}
	return response, err
}

func (c *connection) finishStreamed() {
	_ = c.streamed.Close() // cannot fail
	buffer.Put(c.streamed.body)
	c.streamed.body = nil
}
