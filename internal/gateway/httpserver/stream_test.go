package httpserver

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/encoding/stream/streamtest"
)

// streamClient is a stream that the test drives frame by frame.
type streamClient struct {
	*streamtest.Peer
	t      *testing.T
	credit int // as first granted
}

func (s *testServer) openStream() *streamClient {
	peer, err := streamtest.Upgrade(s.connect().Conn, "token")
	require.NoError(s.t, err)
	c := &streamClient{Peer: peer, t: s.t}
	c.credit = c.waitForFrame(stream.TypeCredit, 0).GetCredit()
	return c
}

func newMessage(id uint32, header, body string) stream.Frame {
	return stream.Frame{Type: stream.TypeMessage, IsLast: true, ID: id, Header: []byte(header + "\r\n"), Body: []byte(body)}
}

func newUpload(id uint32, size int) stream.Frame {
	return stream.Frame{Type: stream.TypeMessage, ID: id, Header: fmt.Appendf(nil, "PUT /v1/a\r\nContent-Length: %d\r\n", size)}
}

func (c *streamClient) send(frames ...stream.Frame) { require.NoError(c.t, c.WriteFrames(frames...)) }

// waitForFrame discards all other frames.
func (c *streamClient) waitForFrame(frameType stream.Type, id uint32) stream.Frame {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if frame.Type == frameType && frame.ID == id {
			return frame
		}
	}
}

func (s *testServer) newDialer() *stream.Dialer {
	scheme := "http://"
	if s.clientConfig != nil {
		scheme = "https://"
	}
	dialer := stream.NewDialer(&http.Transport{TLSClientConfig: s.clientConfig}, scheme+s.listener.Addr().String())
	s.t.Cleanup(dialer.Close)
	return dialer
}

// sendEcho checks that the response has the request's own token and value.
func sendEcho(t *testing.T, dialer *stream.Dialer, method, token string, value []byte) error {
	var call stream.Call
	request := stream.Request{Header: []byte(method + " /v1/key\r\nAuthorization: " + token + "\r\n"), Body: value, Tenant: token}
	if err := dialer.Start(t.Context(), &call, request, func() string { return token }); err != nil {
		return err
	}
	defer call.Close()
	response, err := io.ReadAll(&call)
	if _, body, _ := bytes.Cut(response, []byte("\r\n\r\n")); err == nil && string(body) != token+"key"+string(value) {
		err = fmt.Errorf("the response to %s with %d bytes is %.300q", token, len(value), response)
	}
	return err
}

func TestEachStreamedRequestGetsItsOwnResponse(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		dialer, content := s.newDialer(), make([]byte, 6<<20)
		_, _ = rand.Read(content)
		var callers errgroup.Group
		for _, size := range []int{0, 1, 1000, stream.MaxInlineBytes - 20, stream.MaxInlineBytes, stream.MaxInlineBytes + 1, stream.MaxChunkBytes, 5 << 20} {
			for index := range 4 {
				callers.Go(func() error {
					token := fmt.Sprint("token-", size, "-", index)
					return errors.Join(sendEcho(t, dialer, "PUT", token, content[index:][:size]), sendEcho(t, dialer, "GET", token, nil))
				})
			}
		}
		require.NoError(t, callers.Wait())
		require.Equal(t, 1, s.poller.Count())
	})
}

func TestStreamedRequestSplitAtEachByteIsAnswered(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		c := s.openStream()
		for _, value := range stream.AppendFrame(nil, newMessage(7, "PUT /v1/a", "b")) {
			_, err := c.Write([]byte{value})
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, "ab", string(c.waitForFrame(stream.TypeMessage, 7).Body))
	})
}

func TestLargeResponseWaitsForCreditAndBlocksNoOther(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		c := s.openStream()
		c.send(newMessage(1, "GET /v1/"+largeKey, ""))
		requireData := func(expectedBytes int) {
			for expectedBytes > 0 {
				expectedBytes -= len(c.waitForFrame(stream.TypeData, 1).Body)
			}
			require.Zero(t, expectedBytes)
			c.send(newMessage(2, "GET /v1/small", ""))
			for frame := (stream.Frame{}); frame.ID != 2; {
				var err error
				frame, err = c.ReadFrame()
				require.NoError(t, err)
				require.NotEqual(t, stream.TypeData, frame.Type)
			}
		}
		requireData(stream.InitialResponseCredit)
		c.send(streamtest.NewCredit(1, 100_000))
		requireData(100_000)
	})
}

func TestSmallResponseOvertakesALargeOneWithCredit(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		c := s.openStream()
		c.send(newMessage(1, "GET /v1/"+largeKey, ""), streamtest.NewCredit(1, stream.MaxCredit))
		c.waitForFrame(stream.TypeData, 1)
		c.send(newMessage(2, "GET /v1/small", ""))
		// The client reads nothing until then, so the large response cannot end first.
		require.Eventually(t, func() bool { return s.handledCount.Load() == 2 }, clientTimeout, time.Millisecond)
		time.Sleep(time.Second)
		c.waitForFrame(stream.TypeMessage, 2)
		for !c.waitForFrame(stream.TypeData, 1).IsLast {
		}
	})
}

func TestResetReturnsTheCreditOfAStalledRequest(t *testing.T) {
	c := newTestServer(t).openStream()
	for id, frame := range map[uint32]stream.Frame{1: newUpload(1, 1<<20), 2: newMessage(2, "GET /v1/"+largeKey, "")} {
		c.send(frame)
		c.waitForFrame(map[uint32]stream.Type{1: stream.TypeCredit, 2: stream.TypeData}[id], id)
		c.send(stream.Frame{Type: stream.TypeReset, ID: id})
		require.Equal(t, 1, c.waitForFrame(stream.TypeCredit, 0).GetCredit())
	}
}

func TestMalformedStreamedRequestFailsAlone(t *testing.T) {
	s := newTestServer(t)
	c := s.openStream()
	for _, header := range []string{
		"", "GET", "GET v1/a", "GET /v1/a HTTP/1.1", "GET /v1/admin/status", "GET /metrics", "GET /v1/stream", "POST /v1/batch",
		"GET /v1/a\r\nno colon", "GET /v1/a\r\nA: \x00", "PUT /v1/a\r\nContent-Length: 2", "PUT /v1/a\r\nContent-Length: x",
		"PUT /v1/a\r\nContent-Length: 1\r\nContent-Length: 1", "GET /v1/a" + strings.Repeat("\r\nA: b", maxHeaderFields+1),
	} {
		c.send(newMessage(1, header, "b"))
		require.Contains(t, string(c.waitForFrame(stream.TypeMessage, 1).Header), "HTTP/1.1 400", "%q", header)
	}
	require.Zero(t, s.handledCount.Load())
	for _, size := range []int{1, 3} {
		c.send(newUpload(2, size))
		c.waitForFrame(stream.TypeCredit, 2)
		c.send(stream.Frame{Type: stream.TypeData, IsLast: true, ID: 2, Body: []byte("ab")})
		require.Contains(t, string(c.waitForFrame(stream.TypeMessage, 2).Body), "the frames have 2 bytes")
	}
	c.send(stream.Frame{Type: 200, ID: 1, Body: []byte("optional")}, stream.Frame{Type: stream.TypePing, ID: 9})
	c.waitForFrame(stream.TypePong, 9)
}

func TestViolationEndsTheStreamWithItsReason(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		chunk := stream.Frame{Type: stream.TypeData, ID: 1, Body: []byte("a")}
		for reason, frames := range map[string][]stream.Frame{
			"is unknown":               {{Type: 99}},
			"the limit is":             {newMessage(1, strings.Repeat("a", stream.MaxHeaderBytes), "")},
			"that of an open request":  {newUpload(1, 1), newUpload(1, 1)},
			"its credit is 0":          {newUpload(1, 1), chunk},
			"data after its last fram": {newMessage(1, "GET /v1/"+largeKey, ""), chunk},
		} {
			c := s.openStream()
			c.send(frames...)
			require.Contains(t, string(c.waitForFrame(stream.TypeError, 0).Body), reason)
			_, err := c.ReadFrame()
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, c.Close())
		}
	})
}

func TestStreamThatEndsReleasesItsConnection(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		c := s.openStream()
		c.send(newUpload(1, 1<<20), newMessage(2, "GET /v1/"+largeKey, ""), streamtest.NewCredit(2, stream.MaxCredit))
		c.waitForFrame(stream.TypeData, 2)
		require.NoError(t, c.Close())
		require.Eventually(t, func() bool { return s.poller.Count() == 0 }, 5*time.Second, time.Millisecond)
	})
}

func TestShutdownFailsNoStreamedRequest(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		dialer := s.newDialer()
		var callers sync.WaitGroup
		var answeredCount atomic.Int64
		for index := range 32 {
			callers.Go(func() {
				for value := make([]byte, index*index*100); ; answeredCount.Add(1) {
					if err := sendEcho(t, dialer, "PUT", "token", value); err != nil {
						assert.ErrorIs(t, err, stream.ErrNoStream)
						return
					}
				}
			})
		}
		require.Eventually(t, func() bool { return answeredCount.Load() > 200 }, clientTimeout, time.Millisecond)
		require.NoError(t, s.shutDown())
		callers.Wait()
		require.Equal(t, s.handledCount.Load(), answeredCount.Load())
	})
}

func TestShutdownEndsAStreamThatIgnoresTheDrain(t *testing.T) {
	t.Parallel()
	s := newTestServer(t)
	c := s.openStream()
	go func() { _ = s.shutDown() }()
	c.waitForFrame(stream.TypeDrain, 0)
	c.send(newMessage(1, "GET /v1/late", ""))
	require.Equal(t, "late", string(c.waitForFrame(stream.TypeMessage, 1).Body))
	require.Contains(t, string(c.waitForFrame(stream.TypeError, 0).Body), "drained")
	require.NoError(t, c.Conn.(*net.TCPConn).Close())
	require.NoError(t, s.shutDown())
}

// A restore and an import keep up to 4,096 puts of one tenant in flight, and a tenant gets half of the credit.
func TestStreamHasCreditForTheConcurrencyOfARestore(t *testing.T) {
	require.Greater(t, newTestServer(t).openStream().credit/2, 4096)
}

// A caller's short timeout hides whether the gateway is cut off, so the handler does not ask for a new connection.
func TestStreamWithOnlyServerErrorsIsDrained(t *testing.T) {
	t.Parallel()
	c := startHandler(t, func(exchange *Exchange) {
		if exchange.SetStatus(http.StatusServiceUnavailable); exchange.streamed == nil {
			assert.NoError(t, exchange.SetStream(0))
		}
	}).openStream()
	for frame := (stream.Frame{}); frame.Type != stream.TypeDrain; time.Sleep(10 * time.Millisecond) {
		if frame.Type != stream.TypeMessage {
			c.send(newMessage(1, "GET /v1/a", ""))
		}
		var err error
		frame, err = c.ReadFrame()
		require.NoError(t, err)
	}
	require.NoError(t, c.Close())
}
