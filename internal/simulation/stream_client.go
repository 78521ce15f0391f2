package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing/synctest"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	incompleteUploadHeader = "incomplete"
	streamCheckInterval    = 250 * time.Millisecond
)

// clientStream joins the Go client's stream.Conn to a gateway's streamserver. The goroutines of the former only move bytes
// between its socket and its calls, and the simulation waits for them, so a run still replays.
type clientStream struct {
	gateway            *gatewayProcess
	connection         *stream.Conn // nil until the first credit has arrived
	client             *clientSocket
	server             *serverSocket
	toServer, toClient pipe
	openCalls          []*streamCall
	isClosed           bool
}

// streamCall carries a body of any size in both directions, because the workload's values would all fit one frame.
type streamCall struct {
	tenantID uint64
	serve    func(*gateway.Operation)
	body     []byte
	isServed bool
	wake     func()

	// The call's goroutine sets these.
	responseHeader, responseBody []byte
	err                          error
	hasEnded                     bool
}

func (g *gatewayProcess) openStream() *clientStream {
	s := &clientStream{gateway: g, client: newClientSocket()}
	s.server = &serverSocket{send: func(data []byte) {
		if !g.isDead {
			g.sendBytes(&s.toClient, data, s.deliverToClient)
		}
	}}
	g.streams = append(g.streams, s)
	g.synchronizeClock()
	go func() { s.connection, _ = stream.NewConn(s.client) }() // A failure closes the socket.
	g.schedule(0, func() {
		g.deliverInput(func() {
			g.core.Loop.Go(func(task *eventloop.Task) {
				s.server.reader = task
				g.streamServer.Serve(task, s.server, 1)
			})
		})
	})
	g.After(0, streamCheckInterval, s.checkRepeatedly)
	return s
}

// checkRepeatedly sends the pings of the client, and resets the connection to a crashed gateway.
func (s *clientStream) checkRepeatedly() {
	if s.gateway.isDead {
		s.deliverToClient(nil)
	} else if s.runClient(func() {}); !s.isClosed {
		s.gateway.After(0, streamCheckInterval, s.checkRepeatedly)
	}
}

// runClient calls into the client, and then takes its output and its finished calls.
func (s *clientStream) runClient(act func()) {
	g := s.gateway
	g.synchronizeClock()
	synctest.Wait()
	act()
	synctest.Wait()
	output, isClosed := s.client.takeOutput()
	if len(output) > 0 && !s.isClosed {
		g.sendBytes(&s.toServer, output, s.deliverToServer)
	}
	if isClosed && !s.isClosed {
		s.isClosed = true
		g.sendBytes(&s.toServer, nil, s.deliverToServer)
	}
	s.openCalls = slices.DeleteFunc(s.openCalls, func(call *streamCall) bool {
		if call.hasEnded {
			call.wake()
		}
		return call.hasEnded
	})
}

func (s *clientStream) deliverToClient(segment []byte) {
	s.runClient(func() {
		if segment == nil || s.gateway.drawChance(streamResetRate) {
			_ = s.client.input.Close()
		} else {
			_, _ = s.client.input.Write(segment) // It fails once either side has closed.
		}
	})
}

func (s *clientStream) deliverToServer(segment []byte) {
	g := s.gateway
	if segment == nil {
		s.server.hasEnded = true
	} else if !s.server.hasEnded {
		s.server.input = append(s.server.input, arrivedSegment{segment, g.Now()})
	}
	g.schedule(0, func() { g.deliverInput(s.server.wakeReader) })
}

// closeStreams ends the goroutines and tasks of both sides after the run.
func (g *gatewayProcess) closeStreams() {
	for _, s := range g.streams {
		_ = s.client.input.Close()
		s.server.Abort()
	}
}

// getOpenStream returns nil while a stream is being opened.
func (g *gatewayProcess) getOpenStream() *clientStream {
	if len(g.streams) == 0 || g.streams[len(g.streams)-1].isClosed {
		g.openStream()
	}
	if s := g.streams[len(g.streams)-1]; s.connection != nil {
		return s
	}
	return nil
}

// sendOnStream returns nil once serve has run and its response has arrived. It cancels the request after timeout.
func (c *clientProcess) sendOnStream(s *clientStream, tenantID uint64, timeout time.Duration, serve func(*gateway.Operation)) error {
	header := fmt.Appendf(nil, "%d,", len(c.streamCalls))
	size := c.random.IntN(pickElement(c.world, []int{1, 1, 1, 100, 100, 100, 1000, 4 * stream.MaxInlineBytes}))
	call := &streamCall{tenantID: tenantID, serve: serve, body: bytes.Repeat(header, size/len(header))}
	c.streamCalls[string(header)] = call
	ctx, cancel := context.WithCancel(context.Background())
	defer s.runClient(cancel)
	var sent stream.Call
	var err error
	s.runClient(func() {
		err = s.connection.Start(ctx, &sent, stream.Request{Header: header, Body: call.body, Tenant: fmt.Sprint(tenantID)})
	})
	if err != nil {
		s.gateway.openStream()
		return errConnectionRefused
	}
	hasEnded := c.waitForCallback(timeout, func(wake func()) {
		call.wake, s.openCalls = wake, append(s.openCalls, call)
		s.runClient(func() { go call.readResponse(&sent) })
	})
	switch {
	case hasEnded && errors.Is(call.err, stream.ErrRefused):
		return errConnectionRefused
	case !hasEnded || call.err != nil || string(call.responseHeader) == incompleteUploadHeader:
		c.recordEvent("streamed request unanswered")
		return errNoResponse
	case !call.isServed || !bytes.Equal(call.responseHeader, header) || !bytes.Equal(call.responseBody, call.body):
		c.reportViolation(StreamDelivery, "request %s with %d bytes got the response %s with %d other bytes", header, len(call.body), call.responseHeader, len(call.responseBody))
	}
	c.recordEvent("streamed request answered")
	call.body, call.responseBody = nil, nil
	return nil
}

func (call *streamCall) readResponse(sent *stream.Call) {
	if call.responseHeader, call.err = sent.ReadHeader(); call.err == nil {
		call.responseBody, call.err = io.ReadAll(sent)
	}
	call.hasEnded = sent.Close() == nil
}
