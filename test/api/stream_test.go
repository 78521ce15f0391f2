package api_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/encoding/stream/streamtest"
	"github.com/corvane/certkv/test/batchclient"
)

// streamSender has one stream, and fails the test if a request takes another way.
type streamSender struct {
	t         *testing.T
	transport *stream.Transport
	baseURL   string
}

func newStreamSender(t *testing.T, base http.RoundTripper, baseURL string) streamSender {
	transport := stream.NewTransport(base, 0)
	t.Cleanup(transport.Close)
	return streamSender{t, transport, baseURL}
}

func (s streamSender) send(token, method, target, content string, headers ...string) response {
	s.t.Helper()
	request := newRequest(s.t, token, method, target, content, headers...)
	request.URL.Scheme, request.URL.Host, _ = strings.Cut(s.baseURL, "://")
	received, err := batchclient.SendOnStream(s.transport, request)
	require.NoError(s.t, err)
	defer received.Body.Close()
	require.Equal(s.t, stream.Protocol, received.Proto)
	receivedBody, err := io.ReadAll(received.Body)
	require.NoError(s.t, err)
	return response{received.StatusCode, received.Header, receivedBody}
}

func buildRandomValue(size int) string {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return string(value)
}

func TestStreamedRequestsGetTheResponsesOfHTTP(t *testing.T) {
	sender, token := newStreamSender(t, httpClient.Transport, description.Gateways[0]), createNamespace(t).Token
	values := map[string]string{"empty": "", "small": "value", "medium": buildRandomValue(100 << 10), "largest": buildRandomValue(client.MaxValueBytes)}
	for key, value := range values {
		put := sender.send(token, "PUT", "/v1/keys/"+key+"?ttl=3600", value, "X-Metadata", `{"a":1}`, "Content-Type", "text/plain", "If-None-Match", "*")
		require.Equal(t, 200, put.status, "%s", put.body)
		require.True(t, value == string(sender.send(token, "GET", "/v1/keys/"+key, "").body), key) //nolint:testifylint // A diff would be huge.
	}
	for index := range 300 { // Their list exceeds what a gateway sends from the event loop.
		require.Equal(t, 200, sender.send(token, "PUT", fmt.Sprintf("/v1/keys/list/%0500d", index), "").status)
	}
	etag := sender.send(token, "HEAD", "/v1/keys/small", "").header.Get("ETag")
	for _, request := range [][]string{
		{"GET", "/v1/keys/small", ""},
		{"GET", "/v1/key?key=empty", ""},
		{"HEAD", "/v1/keys/largest", ""},
		{"GET", "/v1/keys/absent", ""},
		{"HEAD", "/v1/keys/absent", ""},
		{"GET", "/v1/keys/small", "", "If-None-Match", etag},
		{"GET", "/v1/keys/small", "", "If-Match", `"1"`},
		{"GET", "/v1/keys/largest", "", "Range", "bytes=1000000-3000000"},
		{"GET", "/v1/keys/small", "", "Range", "bytes=9-"},
		{"GET", "/v1/keys/small", "a body"},
		{"GET", "/v1/keys/small?unknown=1", ""},
		{"GET", "/v1/keys/small", "", "X-Unknown", "1"},
		{"GET", "/v1/keys?limit=2", ""},
		{"GET", "/v1/keys?prefix=list/", ""},
		{"GET", "/v1/keys?delimiter=/", ""},
		{"GET", "/v1/unknown", ""},
		{"PUT", "/v1/keys/repeated", values["medium"], "Idempotency-Key", "first"},
		{"PUT", "/v1/keys/repeated", "other", "Idempotency-Key", "first"},
		{"PUT", "/v1/keys/small", "v", "If-None-Match", "*"},
		{"PUT", "/v1/keys/small", "v", "X-Content-Hash", strings.Repeat("0", 64)},
		{"PUT", "/v1/keys/small?ttl=0", "v"},
		{"PUT", "/v1/keys/small", values["largest"] + "x"},
		{"POST", "/v1/keys/copy?from_key=largest", "", "Idempotency-Key", "copy"},
		{"DELETE", "/v1/keys/small", "", "If-Match", `"1"`},
		{"DELETE", "/v1/keys/absent", ""},
		{"TRACE", "/v1/keys/small", ""},
	} {
		method, target, content, headers := request[0], request[1], request[2], request[3:]
		actual := sender.send(token, method, target, content, headers...)
		expected := requireStatus(t, actual.status, newRequest(t, token, method, target, content, headers...))
		for _, name := range []string{"Date", "Keep-Alive", "X-Request-Id", "Cache-Control", "Content-Security-Policy", "X-Content-Type-Options"} {
			expected.header.Del(name)
			actual.header.Del(name)
		}
		require.Equal(t, expected.header, actual.header, "%s %s", method, target)
		require.True(t, bytes.Equal(expected.body, actual.body), "%s %s: %.300q", method, target, actual.body)
	}
}

func TestEachStreamedRequestHasItsOwnTenantAndTimeout(t *testing.T) {
	sender := newStreamSender(t, httpClient.Transport, description.Gateways[0])
	opener, other, limited := createNamespace(t), createNamespace(t), createNamespace(t)
	require.Equal(t, 200, sender.send(opener.Token, "PUT", "/v1/keys/a", "secret").status)
	require.Equal(t, 404, sender.send(other.Token, "GET", "/v1/keys/a", "").status)
	require.Equal(t, 401, sender.send("unknown", "GET", "/v1/keys/a", "").status)
	require.Equal(t, 401, sender.send("", "GET", "/v1/keys/a", "").status)
	openerID := decodeJSON[admin.Tenant](t, callAdmin(t, 200, "GET", "/tenants/"+opener.Name, "")).ID
	require.Equal(t, 403, sender.send(other.Token, "GET", "/v1/keys/a", "", "X-Tenant-Id", openerID).status)
	require.Equal(t, 200, sender.send(description.AdminToken, "GET", "/v1/keys/a", "", "X-Tenant-Id", openerID).status)

	require.Equal(t, 503, sender.send(opener.Token, "PUT", "/v1/keys/a", "late", "X-Timeout-Ms", "0").status)
	require.Equal(t, "secret", string(sender.send(opener.Token, "GET", "/v1/keys/a", "", "X-Timeout-Ms", "60000").body))

	setRateLimit(t, limited.Name, limited.Token, 1)
	var statuses []int
	for range 100 {
		statuses = append(statuses, sender.send(limited.Token, "GET", "/v1/keys/a", "").status)
		require.Equal(t, 404, sender.send(other.Token, "GET", "/v1/keys/a", "").status)
	}
	require.Contains(t, statuses, 429)

	require.Eventually(t, func() bool {
		billed := decodeJSON[admin.UsagePage](t, callAdmin(t, 200, "GET", "/usage", "")).Tenants
		return slices.ContainsFunc(billed, func(usage admin.TenantUsage) bool { return usage.Name == other.Name && usage.Requests.ReadCount == 101 })
	}, waitTimeout, pollInterval)
}

// rawStream sends frames as they are.
type rawStream struct {
	*streamtest.Peer
	t *testing.T
}

func openRawStream(t *testing.T, token string) rawStream {
	connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(2*waitTimeout)))
	peer, err := streamtest.Upgrade(connection, token)
	require.NoError(t, err)
	return rawStream{peer, t}
}

// exchangeFrames returns the next frame with the id of sent.
func (s rawStream) exchangeFrames(sent stream.Frame) stream.Frame {
	require.NoError(s.t, s.WriteFrames(sent))
	for {
		received, err := s.ReadFrame()
		if require.NoError(s.t, err); received.ID == sent.ID {
			return received
		}
	}
}

func TestRevocationHoldsOnAnOpenStream(t *testing.T) {
	opener, other := createNamespace(t), createNamespace(t)
	exchangeFrames := openRawStream(t, opener.Token).exchangeFrames
	newMessage := func(id uint32, startLine, token string, isLast bool) stream.Frame {
		return stream.Frame{Type: stream.TypeMessage, ID: id, IsLast: isLast, Header: []byte(startLine + "\r\nAuthorization: Bearer " + token + "\r\n")}
	}
	require.Equal(t, stream.TypeCredit, exchangeFrames(newMessage(1, "PUT /v1/keys/a", opener.Token, false)).Type)
	callAdmin(t, 200, "DELETE", "/tenants/"+opener.Name, "")
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, opener.Token, "GET", "/v1/usage", ""))
		return err == nil && received.status == http.StatusUnauthorized
	}, waitTimeout, pollInterval)
	require.Contains(t, string(exchangeFrames(stream.Frame{Type: stream.TypeData, IsLast: true, ID: 1, Body: []byte("v")}).Header), "HTTP/1.1 401")
	require.Contains(t, string(exchangeFrames(newMessage(2, "GET /v1/keys/a", opener.Token, true)).Header), "HTTP/1.1 401")
	require.Contains(t, string(exchangeFrames(newMessage(3, "GET /v1/keys/a", other.Token, true)).Header), "HTTP/1.1 404")
	require.Contains(t, string(exchangeFrames(newMessage(4, "GET /v1/admin/status", description.AdminToken, true)).Header), "HTTP/1.1 400")
}

func TestStreamedWriteWithAWrongLengthHasNoEffect(t *testing.T) {
	token := createNamespace(t).Token
	requireStatus(t, 200, newRequest(t, token, "PUT", "/v1/keys/a", "old"))
	peer := openRawStream(t, token)
	for index, test := range []struct{ method, field, inline, data string }{
		{"PUT", "Content-Length: 10", "abc", strings.Repeat("x", 100)},
		{"PUT", "Content-Length: 10", "abc", "x"},
		{"PUT", "Content-Length: 100000", "", strings.Repeat("x", 100)},
		{"PUT", "Content-Length: 3", "abc", "x"},
		{"PUT", "Content-Length: 0", "", "x"},
		{"DELETE", "Content-Length: 0", "", "a body"},
		{"PUT", "Transfer-Encoding: chunked", "", "1\r\nx\r\n0\r\n\r\n"},
	} {
		id, header := uint32(index+1), test.method+" /v1/keys/a\r\nAuthorization: Bearer "+token+"\r\n"+test.field+"\r\n"
		received := peer.exchangeFrames(stream.Frame{Type: stream.TypeMessage, ID: id, Header: []byte(header), Body: []byte(test.inline)})
		if received.Type == stream.TypeCredit {
			received = peer.exchangeFrames(stream.Frame{Type: stream.TypeData, IsLast: true, ID: id, Body: []byte(test.data)})
		}
		assert.Contains(t, string(received.Header), "HTTP/1.1 400", "%+v", test)
	}
	require.Equal(t, "old", string(requireStatus(t, 200, newRequest(t, token, "GET", "/v1/keys/a", "")).body))
}

func TestStreamNeedsATokenAndItsProtocol(t *testing.T) {
	token := createNamespace(t).Token
	requireStatus(t, 401, newRequest(t, "unknown", "GET", stream.Path, "", "Connection", "Upgrade", "Upgrade", stream.Protocol))
	requireStatus(t, 405, newRequest(t, token, "POST", stream.Path, "", "Connection", "Upgrade", "Upgrade", stream.Protocol))
	requireStatus(t, 400, newRequest(t, token, "GET", stream.Path, "", "Connection", "Upgrade", "Upgrade", "websocket"))
	requireStatus(t, 400, newRequest(t, token, "GET", stream.Path, "", "Upgrade", stream.Protocol))
}

func TestProxiesCarryStreams(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		sender := newStreamSender(t, proxy.client.Transport, "https://"+proxy.address)
		for _, size := range []int{1, client.MaxValueBytes} {
			token, value := createNamespace(t).Token, buildRandomValue(size)
			require.Equal(t, 200, sender.send(token, "PUT", "/v1/keys/a", value).status)
			require.True(t, value == string(sender.send(token, "GET", "/v1/keys/a", "").body)) //nolint:testifylint // A diff would be huge.
		}
	})
}

// startCountingRelay forwards connections to the first gateway.
func startCountingRelay(t *testing.T, connectionCount *atomic.Int32) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			connectionCount.Add(1)
			if dialed, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://")); err == nil {
				go copyAndClose(accepted, dialed)
				go copyAndClose(dialed, accepted)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestPoolCarriesManyTenantsOverFewConnections(t *testing.T) {
	var connectionCount atomic.Int32
	pool, err := client.NewPool(client.Config{Endpoints: []string{startCountingRelay(t, &connectionCount)}})
	require.NoError(t, err)
	defer pool.Close()
	var tenants []*client.Client
	for range 20 {
		tenant, err := pool.NewClient(createNamespace(t).Token)
		require.NoError(t, err)
		tenants = append(tenants, tenant)
	}
	var calls errgroup.Group
	for index, tenant := range slices.Repeat(tenants, 10) {
		calls.Go(func() error {
			key, value := fmt.Sprint(index/len(tenants)), []byte(buildRandomValue(index*index*5))
			if _, err := tenant.Put(t.Context(), key, value, &client.PutOptions{IfAbsent: true}); err != nil {
				return err
			}
			item, err := tenant.Get(t.Context(), key, nil)
			if err == nil && !bytes.Equal(item.Value, value) {
				err = fmt.Errorf("call %d has read another value", index)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.LessOrEqual(t, connectionCount.Load(), int32(4))
}
