package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/workerskv"
	"github.com/corvane/certkv/internal/platform/socket"
)

func startServer(t *testing.T) (s *server, address string) {
	t.Helper()
	listener, err := socket.Listen("127.0.0.1:0", httpserver.StallTimeout)
	require.NoError(t, err)
	s = &server{gateway: gatewaytest.Start(t)}
	httpServer := httpserver.Start(s.gateway.Loop, listener, nil, s, s.gateway.Logger, httpserver.DefaultIdleTimeout)
	t.Cleanup(func() { assert.NoError(t, httpServer.Shutdown(context.Background())) })
	return s, listener.Addr().String()
}

func connect(t *testing.T, address string) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	return connection
}

func connectToNewServer(t *testing.T) net.Conn {
	_, address := startServer(t)
	return connect(t, address)
}

// sendRequest adds the host and a tenant's token between requestLine and rest.
func sendRequest(t *testing.T, address, requestLine, rest string) net.Conn {
	connection := connect(t, address)
	_, err := fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s", requestLine, gatewaytest.Tenants[0], rest)
	require.NoError(t, err)
	return connection
}

func readResponse(t *testing.T, connection net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := httputil.DumpResponse(response, true)
	require.NoError(t, err)
	return string(text)
}

func TestReadinessFailsDuringShutdown(t *testing.T) {
	s, address := startServer(t)
	s.isStopping.Store(true)
	require.Regexp(t, "(?s)^HTTP/1.1 503.*shutting_down", readResponse(t, sendRequest(t, address, "GET /readyz", "\r\n")))
}

func TestStagesAreReportedOnRequest(t *testing.T) {
	_, address := startServer(t)
	const requestLine = "GET /v1/keys/" + gatewaytest.ValueKey
	require.Regexp(t, `Server-Timing: authenticate;dur=[\d.]+, index;dur=[\d.]+, fetch;dur=[\d.]+, total;dur=`,
		readResponse(t, sendRequest(t, address, requestLine, "X-Server-Timing: 1\r\n\r\n")))
	require.NotContains(t, readResponse(t, sendRequest(t, address, requestLine, "\r\n")), "Server-Timing")
}

func TestMalformedRequestIsNotQuoted(t *testing.T) {
	_, address := startServer(t)
	response := readResponse(t, sendRequest(t, address, "PUT /v1/keys/key", "Content-Length: x\r\n\r\n"))
	require.Contains(t, response, "request_malformed")
	require.NotContains(t, response, "Bearer")
}

func TestTimeoutAnywhereInABodyInvitesARetry(t *testing.T) {
	t.Parallel()
	const form = "--b\r\nContent-Disposition: form-data; name=\"metadata\"\r\n\r\n{}\r\n" +
		"--b\r\nContent-Disposition: form-data; name=\"value\"\r\n\r\nvalue\r\n--b--\r\n"
	_, address := startServer(t)
	namespacePath := workerskv.PathPrefix + "accounts/any/storage/kv/namespaces/" + gatewaytest.Tenants[0] + "/"
	stalled := map[string]net.Conn{}
	for _, test := range []struct{ method, resource, content string }{
		{http.MethodPut, "values/key", form},
		{http.MethodPut, "bulk", `[{"key":"a","value":"b"}]`},
		{http.MethodPost, "bulk/delete", `["a"]`},
		{http.MethodPost, "bulk/get", `{"keys":["a"]}`},
	} {
		headers := fmt.Sprintf("Content-Type: multipart/form-data; boundary=b\r\nContent-Length: %d\r\n\r\n", len(test.content))
		for offset := range len(test.content) {
			name := fmt.Sprint(test.resource, " at offset ", offset)
			stalled[name] = sendRequest(t, address, test.method+" "+namespacePath+test.resource, headers+test.content[:offset])
		}
	}
	for name, connection := range stalled {
		require.Regexp(t, "(?s)^HTTP/1.1 503.*stalled", readResponse(t, connection), name)
	}
}

func TestRefusedExpectationReachesAClientThatDidNotWait(t *testing.T) {
	connection := connectToNewServer(t)
	request := fmt.Appendf(nil, "PUT /v1/keys/key HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", body.MaxSize)
	_, err := connection.Write(append(request, make([]byte, body.MaxSize)...))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}

func TestConcurrentLookupsReturnTheHeadOfTheirOwnTenantAndKey(t *testing.T) {
	_, address := startServer(t)
	connections := make([]net.Conn, 192)
	for index := range connections {
		connections[index] = connect(t, address)
	}
	for index, connection := range connections {
		tenant := gatewaytest.Tenants[index%2]
		_, err := fmt.Fprintf(connection, "GET %saccounts/any/storage/kv/namespaces/%s/metadata/key-%d HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %[2]s\r\n\r\n",
			workerskv.PathPrefix, tenant, index/2)
		require.NoError(t, err)
	}
	for index, connection := range connections {
		indexKey := wire.AppendIndexKey(nil, uint64(index%2+1), fmt.Append(nil, "key-", index/2))
		require.Contains(t, readResponse(t, connection), `"result":`+string(indexKey)+"}")
	}
}

func TestRequestsBeyondTheLimitAreRefusedUntilThereIsCapacity(t *testing.T) {
	s, address := startServer(t)
	var held []*gateway.Operation
	for isFull := false; !isFull; {
		operation := s.gateway.Begin(nil, nil, time.Now())
		if isFull = operation.Admit(clustermap.Account{ID: 1}, nil, 0) != nil; !isFull {
			held = append(held, operation)
		}
		require.LessOrEqual(t, len(held), 8192)
	}
	const requestLine = "HEAD /v1/keys/" + gatewaytest.ValueKey
	require.Regexp(t, "(?s)^HTTP/1.1 503.*requests in progress", readResponse(t, sendRequest(t, address, "GET /v1/keys/key", "\r\n")))
	held[0].Close()
	for range 3 { // Each request releases the only free slot.
		response, err := io.ReadAll(sendRequest(t, address, requestLine, "Connection: close\r\n\r\n"))
		require.NoError(t, err)
		require.Regexp(t, "^HTTP/1.1 200", string(response))
	}
}
