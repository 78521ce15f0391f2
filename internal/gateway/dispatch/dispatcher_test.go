package dispatch

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/socket"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxTestConnections = 1024
	clientTimeout      = 30 * time.Second
	// The server's timeouts are longer than a client's, so that they cannot unblock a batch in time.
	serverTimeout = time.Hour
	// The response for largeKey is padded beyond what the kernel buffers.
	largeKey     = "large"
	largePadding = 32 << 20
)

// testServer answers GET /KEY with the index key that the lookup returned, and appends the request's body.
type testServer struct {
	*Dispatcher
	t            *testing.T
	listener     net.Listener
	clientConfig *tls.Config // nil for plain HTTP
	clientCount  int
	stopped      chan error
	handledCount atomic.Int64
	// sessions counts the requests that each session served.
	mutex    sync.Mutex
	sessions map[net.Conn]int
}

func findPathKey(header *fasthttp.RequestHeader) (key []byte, needsValue bool) {
	key = header.RequestURI()[1:]
	return key, string(key) == gatewaytest.ValueKey
}

// runWithEachScheme runs test with a server of plain HTTP, and with one of HTTPS.
func runWithEachScheme(t *testing.T, test func(*testing.T, *testServer)) {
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
	core := gatewaytest.Start(t)
	listener, err := socket.Listen("127.0.0.1:0", serverTimeout)
	require.NoError(t, err)
	s := &testServer{t: t, listener: listener, stopped: make(chan error, 1), sessions: map[net.Conn]int{}}
	s.Dispatcher, err = New(core, &fasthttp.Server{
		Handler: s.serveRequest, Concurrency: maxTestConnections, ReadBufferSize: 4 << 10, StreamRequestBody: true,
		ReadTimeout: serverTimeout, WriteTimeout: serverTimeout, IdleTimeout: serverTimeout,
	}, tlsConfig, findPathKey, func(*fasthttp.RequestHeader, []byte, time.Time, time.Time) *gateway.EarlyPut { return nil })
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, s.shutDown()) })
	return s
}

func (s *testServer) serveRequest(ctx *fasthttp.RequestCtx) {
	s.handledCount.Add(1)
	s.mutex.Lock()
	s.sessions[ctx.Conn()]++
	s.mutex.Unlock()
	if err := s.writeIndexKey(ctx); err != nil {
		ctx.Error(err.Error(), http.StatusInternalServerError)
	}
	httpio.PrepareConnection(ctx)
}

func (s *testServer) writeIndexKey(ctx *fasthttp.RequestCtx) error {
	grant, err := s.gateway.Authenticate(httpio.GetBearerToken(&ctx.Request.Header), ctx.Time())
	if err != nil {
		return err
	}
	operation, err := httpio.BeginOperation(s.gateway, ctx, grant.Tenant)
	if err != nil {
		return err
	}
	defer httpio.CloseAfterResponse(ctx, operation)
	key, _ := findPathKey(&ctx.Request.Header)
	head, err := operation.GetHead(key)
	if err != nil {
		return err
	}
	content, err := httpio.ReadBody(ctx, 1<<20)
	if string(key) == largeKey {
		content = make([]byte, largePadding)
	}
	ctx.SetBody(head.Metadata)
	ctx.Response.AppendBody(content)
	return err
}

func (s *testServer) start() { go func() { s.stopped <- s.Serve(s.listener) }() }

func (s *testServer) shutDown() error {
	if s.listener.Close() != nil {
		return nil // it was shut down before
	}
	ctx, cancel := context.WithTimeout(context.Background(), clientTimeout)
	defer cancel()
	select {
	case err := <-s.stopped:
		return errors.Join(err, s.ShutdownWithContext(ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// testClient is one connection. Successive clients alternate between the tenants.
type testClient struct {
	net.Conn
	t           *testing.T
	reader      *bufio.Reader
	tenantIndex int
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
	return &testClient{connection, s.t, bufio.NewReader(connection), s.clientCount % len(gatewaytest.Tenants)}
}

// connectInBatch is called before start, so that the first poll finds the input of all such clients, in order.
func (s *testServer) connectInBatch() *testClient {
	s.t.Helper()
	client := s.connect()
	accepted, err := s.listener.Accept()
	require.NoError(s.t, err)
	require.NoError(s.t, s.poller.Add(accepted, time.Now().Add(serverTimeout)))
	return client
}

func (c *testClient) formatRequest(requestLine string, headers ...string) string {
	headers = append([]string{requestLine, "Host: test", "Authorization: Bearer " + gatewaytest.Tenants[c.tenantIndex]}, headers...)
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

// readResponse fails unless the response is for this client's tenant, and continues with expected.
func (c *testClient) readResponse(expected string) (mustClose bool, err error) {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(actual, wire.AppendIndexKey(nil, uint64(c.tenantIndex+1), []byte(expected))) {
		err = fmt.Errorf("response has status %d and body %.100q; expected tenant %d and %.100q", response.StatusCode, actual, c.tenantIndex+1, expected)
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

func (s *testServer) requireSharedSession() {
	s.t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.Less(s.t, len(s.sessions), int(s.handledCount.Load()), "no two requests shared a session")
}

func TestEachConnectionOfABatchGetsOnlyItsOwnResponse(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		clients := make([]*testClient, 3*chunkLength)
		for index := range clients {
			clients[index] = s.connectInBatch()
			clients[index].send(clients[index].formatGet(fmt.Sprint("key-", index/2)))
		}
		s.start()
		for index, client := range clients {
			client.requireResponse(fmt.Sprint("key-", index/2))
		}
		s.requireSharedSession()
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
			before, ending, after := s.connectInBatch(), s.connectInBatch(), s.connectInBatch()
			before.send(before.formatGet("before"))
			test.send(ending)
			after.send(after.formatGet("after"))
			s.start()
			before.requireResponse("before")
			after.requireResponse("after")
			test.check(ending)
			s.requireSharedSession()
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
		slowReader, slowHeader, slowBody, prompt := s.connectInBatch(), s.connectInBatch(), s.connectInBatch(), s.connectInBatch()
		get, put := slowHeader.formatGet("header"), slowBody.formatPut("body", "-value")
		slowReader.send(slowReader.formatGet(largeKey))
		slowHeader.send(get[:len(get)-1])
		slowBody.send(put[:len(put)-1])
		prompt.send(prompt.formatGet("prompt"))
		s.start()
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
		s.start()
		for _, packetSize := range []int{1, 7, 100, s.server.ReadBufferSize, 1 << 20} {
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
			client := s.connectInBatch()
			request := client.formatPut(fmt.Sprintf("key-%03d", len(clients)), "-value")
			offset := min(len(clients)+1, len(request))
			client.send(request[:offset])
			if clients, remainders = append(clients, client), append(remainders, request[offset:]); offset == len(request) {
				break
			}
		}
		s.start()
		// The complete request comes last, so every partial one has been read before its response.
		for index := len(clients) - 1; index >= 0; index-- {
			clients[index].send(remainders[index])
			clients[index].requireResponse(fmt.Sprintf("key-%03d-value", index))
		}
	})
}

func TestShutdownUnderLoadAnswersEveryHandledRequest(t *testing.T) {
	s := newTestServer(t)
	s.start()
	var answeredCount atomic.Int64
	var clients sync.WaitGroup
	for clientIndex := range 2 * chunkLength {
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

// A session outlives its last connection. If the server refused the next one, an early put would take effect and get 503.
func TestEndingSessionsDoNotCountAgainstTheConnectionLimit(t *testing.T) {
	s, resumed := newTestServer(t), make(chan struct{})
	defer close(resumed)
	recordState := s.server.ConnState
	s.server.ConnState = func(connection net.Conn, state fasthttp.ConnState) {
		recordState(connection, state)
		if state == fasthttp.StateClosed {
			<-resumed
		}
	}
	s.start()
	for range maxTestConnections + 1 {
		client := s.connect()
		client.send(client.formatGet("key", "Connection: close"))
		client.requireResponse("key")
		client.requireClosed()
		require.NoError(t, client.Close())
	}
}

// The test's handler reads only the head.
func TestUnusedEarlyFetchReleasesItsMemory(t *testing.T) {
	s := newTestServer(t)
	s.start()
	client := s.connect()
	client.send(client.formatGet(gatewaytest.ValueKey))
	response, err := http.ReadResponse(client.reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	for tenantIndex := range gatewaytest.Tenants {
		operation, err := s.gateway.Begin(clustermap.Account{ID: uint64(tenantIndex + 1)}, time.Now())
		require.NoError(t, err)
		require.NoError(t, operation.ReserveMemory(operation.GetMaxReservation()))
		operation.Close()
	}
}
