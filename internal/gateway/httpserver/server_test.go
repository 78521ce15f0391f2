package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	clientTimeout = 30 * time.Second
	batchLength   = 64
	// The response for largeKey is padded beyond what the kernel buffers.
	largeKey     = "large"
	largePadding = 32 << 20
)

// testServer answers /KEY with the request's token, KEY and body.
type testServer struct {
	*Server
	t            *testing.T
	clientConfig *tls.Config // nil for plain HTTP
	clientCount  int
	handledCount atomic.Int64
	shutDown     func() error
}

// runWithEachScheme runs test with a server of plain HTTP, and with one of HTTPS.
func runWithEachScheme(t *testing.T, test func(*testing.T, *testServer)) {
	t.Parallel()
	t.Run("http", func(t *testing.T) { test(t, newTestServer(t)) })
	t.Run("https", func(t *testing.T) {
		donor := httptest.NewTLSServer(nil)
		donor.Close()
		s := newTestServerWithTLS(t, &tls.Config{Certificates: donor.TLS.Certificates, MinVersion: tls.VersionTLS12})
		s.clientConfig = donor.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		s.clientConfig.ServerName = "127.0.0.1"
		test(t, s)
	})
}

func newTestServer(t *testing.T) *testServer { return newTestServerWithTLS(t, nil) }

func newTestServerWithTLS(t *testing.T, tlsConfig *tls.Config) *testServer {
	t.Helper()
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	listener, err := socket.Listen("127.0.0.1:0", time.Hour)
	require.NoError(t, err)
	s := &testServer{t: t}
	s.Server = Start(loop, listener, tlsConfig, s, slog.New(slog.DiscardHandler), DefaultIdleTimeout)
	s.shutDown = sync.OnceValue(func() error { return s.Shutdown(context.Background()) })
	t.Cleanup(func() { assert.NoError(t, s.shutDown()) })
	return s
}

func (s *testServer) ServeRequest(exchange *Exchange) {
	if string(exchange.Target.Path) == stream.Path {
		assert.NoError(s.t, exchange.SetStream(0))
		return
	}
	s.handledCount.Add(1)
	source, _ := exchange.GetBody()
	content, err := io.ReadAll(bufio.NewReaderSize(source, 64<<10)) // A gateway reads as much at once.
	if err != nil {
		s.ServeError(exchange, err)
		return
	}
	key := bytes.TrimPrefix(exchange.Target.Path[1:], []byte("v1/"))
	if string(key) == largeKey {
		content = make([]byte, largePadding)
	}
	response := delayedResponse{s.loop, slices.Concat(exchange.GetField("Authorization"), key, content)}
	if exchange.IsGet() {
		exchange.Suspend(response)
	} else {
		response.FinishRequest(exchange)
	}
}

// delayedResponse lets the requests of several connections interleave.
type delayedResponse struct {
	loop    *eventloop.Loop
	content []byte
}

func (r delayedResponse) StartWait(resume eventloop.Work) { go r.loop.Start(resume) }

func (r delayedResponse) FinishRequest(exchange *Exchange) {
	exchange.Task.Sleep(time.Microsecond)
	exchange.SetBody(r.content)
}

func (*testServer) ServeError(exchange *Exchange, err error) {
	exchange.SetBody([]byte(err.Error()))
	exchange.SetStatus(http.StatusBadRequest)
}

// testClient is one connection.
type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
	token  string
}

func (s *testServer) connect() *testClient {
	s.t.Helper()
	connection, err := net.Dial("tcp", s.listener.Addr().String())
	require.NoError(s.t, err)
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(clientTimeout)))
	s.t.Cleanup(func() { _ = connection.Close() })
	if s.clientConfig != nil {
		connection = tls.Client(connection, s.clientConfig)
	}
	s.clientCount++
	return &testClient{connection, s.t, bufio.NewReader(connection), fmt.Sprint("token-", s.clientCount)}
}

func (c *testClient) formatRequest(requestLine string, headers ...string) string {
	headers = append([]string{requestLine, "Host: test", "Authorization: " + c.token}, headers...)
	return strings.Join(headers, "\r\n") + "\r\n\r\n"
}

func (c *testClient) formatGet(key string, headers ...string) string {
	return c.formatRequest("GET /"+key+" HTTP/1.1", headers...)
}

func (c *testClient) formatPut(key, value string) string {
	return c.formatRequest("PUT /"+key+" HTTP/1.1", fmt.Sprint("Content-Length: ", len(value))) + value
}

func (c *testClient) send(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

// readResponse fails unless the response is for this client, and continues with expected.
func (c *testClient) readResponse(expected string) (mustClose bool, err error) {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err == nil && string(actual) != c.token+expected {
		err = fmt.Errorf("response has status %d and body %.100q; expected %s and %.100q", response.StatusCode, actual, c.token, expected)
	}
	return response.Close, err
}

func (c *testClient) requireResponse(expected string) {
	c.t.Helper()
	_, err := c.readResponse(expected)
	require.NoError(c.t, err)
}

func (c *testClient) requireClosed() {
	c.t.Helper()
	rest, err := io.ReadAll(c.reader)
	require.NoError(c.t, err)
	require.Empty(c.t, rest)
}

func TestEachConnectionOfABatchGetsOnlyItsOwnResponse(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		clients := make([]*testClient, 3*batchLength)
		for index := range clients {
			clients[index] = s.connect()
			clients[index].send(clients[index].formatGet(fmt.Sprint("key-", index/2)))
		}
		for index, client := range clients {
			client.requireResponse(fmt.Sprint("key-", index/2))
		}
		require.NoError(t, s.shutDown())
		for _, client := range clients {
			client.requireClosed()
		}
	})
}

func TestEndOfOneConnectionLeavesItsBatchIntact(t *testing.T) {
	for name, test := range map[string]struct{ send, check func(*testClient) }{
		"Connection: close": {
			func(c *testClient) { c.send(c.formatGet("key", "Connection: close")) },
			func(c *testClient) { c.requireResponse("key"); c.requireClosed() },
		},
		"HTTP/1.0": {
			func(c *testClient) { c.send(c.formatRequest("GET /key HTTP/1.0")) },
			func(c *testClient) { c.requireResponse("key"); c.requireClosed() },
		},
		"half-close": {
			func(c *testClient) {
				c.send(c.formatGet("key"))
				require.NoError(c.t, c.Conn.(*net.TCPConn).CloseWrite())
			},
			func(c *testClient) { c.requireResponse("key"); c.requireClosed() },
		},
		"request after Connection: close": {
			func(c *testClient) { c.send(c.formatGet("key", "Connection: close") + c.formatGet("ignored")) },
			func(c *testClient) { c.requireResponse("key"); c.requireClosed() },
		},
		"reset": {
			func(c *testClient) {
				c.send(c.formatGet(largeKey))
				require.NoError(c.t, errors.Join(c.Conn.(*net.TCPConn).SetLinger(0), c.Close()))
			},
			func(*testClient) {},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(t)
			before, ending, after := s.connect(), s.connect(), s.connect()
			before.send(before.formatGet("before"))
			test.send(ending)
			after.send(after.formatGet("after"))
			before.requireResponse("before")
			after.requireResponse("after")
			test.check(ending)
			for _, client := range []*testClient{before, after} {
				client.send(client.formatGet("again"))
				client.requireResponse("again")
			}
			require.Eventually(t, func() bool { return s.poller.Count() == 2 }, clientTimeout, time.Millisecond)
		})
	}
}

func TestStalledClientsDoNotDelayTheirBatch(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		slowReader, slowHeader, slowBody, prompt := s.connect(), s.connect(), s.connect(), s.connect()
		get, put := slowHeader.formatGet("header"), slowBody.formatPut("body", "-value")
		slowReader.send(slowReader.formatGet(largeKey))
		slowHeader.send(get[:len(get)-1])
		slowBody.send(put[:len(put)-1])
		prompt.send(prompt.formatGet("prompt"))
		prompt.requireResponse("prompt")

		slowHeader.send(get[len(get)-1:])
		slowHeader.requireResponse("header")
		slowBody.send(put[len(put)-1:])
		slowBody.requireResponse("body-value")
		// This request arrives while the connection is owned.
		slowReader.send(slowReader.formatGet("next"))
		slowReader.requireResponse(largeKey + string(make([]byte, largePadding)))
		slowReader.requireResponse("next")
	})
}

func TestPipelinedRequestsAreAnsweredInOrderAtAnyPacketSize(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		for _, packetSize := range []int{1, 7, 100, MaxHeaderBytes, 1 << 20} {
			client := s.connect()
			var input []byte
			var expected []string
			for index := range min(10*packetSize, 200) {
				key, value := fmt.Sprint("key-", index), strings.Repeat("v", index*index/2)
				input = append(input, client.formatGet(key)+client.formatPut(key, value)...)
				expected = append(expected, key, key+value)
			}
			var sender sync.WaitGroup
			sender.Go(func() {
				for start := 0; start < len(input); start += packetSize {
					_, err := client.Write(input[start:min(start+packetSize, len(input))])
					assert.NoError(t, err)
				}
				assert.NoError(t, client.Conn.(interface{ CloseWrite() error }).CloseWrite())
			})
			for _, content := range expected {
				client.requireResponse(content)
			}
			client.requireClosed()
			sender.Wait()
		}
	})
}

func TestRequestSplitAtEachByteIsAnswered(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		var clients []*testClient
		var remainders []string
		for {
			client := s.connect()
			request := client.formatPut(fmt.Sprintf("key-%03d", len(clients)), "-value")
			offset := min(len(clients)+1, len(request))
			client.send(request[:offset])
			if clients, remainders = append(clients, client), append(remainders, request[offset:]); offset == len(request) {
				break
			}
		}
		// The complete request comes last, so every partial one has been read before its response.
		for index := len(clients) - 1; index >= 0; index-- {
			clients[index].send(remainders[index])
			clients[index].requireResponse(fmt.Sprintf("key-%03d-value", index))
		}
	})
}

func TestShutdownUnderLoadAnswersEveryHandledRequest(t *testing.T) {
	s := newTestServer(t)
	var answeredCount atomic.Int64
	var clients sync.WaitGroup
	for clientIndex := range 2 * batchLength {
		client := s.connect()
		client.send(client.formatGet("accepted"))
		client.requireResponse("accepted")
		answeredCount.Add(1)
		clients.Go(func() {
			for index, mustClose := 0, false; !mustClose; index++ {
				key := fmt.Sprint("key-", clientIndex, "-", index)
				_, err := io.WriteString(client, client.formatGet(key))
				if err == nil {
					mustClose, err = client.readResponse(key)
				}
				if err != nil {
					// A connection that the server finds idle closes without a response.
					assert.True(t, errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE), err)
					return
				}
				answeredCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return answeredCount.Load() > 5000 }, clientTimeout, time.Millisecond)
	require.NoError(t, s.shutDown())
	clients.Wait()
	require.Equal(t, s.handledCount.Load(), answeredCount.Load())
	require.Zero(t, s.poller.Count())
}
