package fault

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

const (
	replyLimit = 10 * time.Second
	// resultRetention exceeds the time for which the index keeps the result of a small write.
	resultRetention = 100 * time.Second
	writerTenant    = "writer"
)

func (s *scenario) createWriterTenant() (token string) {
	token, err := s.Admin.CreateTenant(s.t.Context(), writerTenant)
	require.NoError(s.t, err)
	return token
}

func (s *scenario) newTenantClient(token string, endpoints ...string) *client.Client {
	tenant, err := client.New(client.Config{Endpoints: endpoints, Token: token})
	require.NoError(s.t, err)
	s.t.Cleanup(tenant.Close)
	return tenant
}

func (s *scenario) requireValue(tenant *client.Client, key, expected string) {
	s.t.Helper()
	item, err := tenant.Get(s.t.Context(), key, nil)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, string(item.Value))
}

func (s *scenario) dialFirstGateway() net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.Admin.Endpoints[0], "http://"))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

// startRawRequest sends text in the background, and returns a function that waits for the response.
func (s *scenario) startRawRequest(connection net.Conn, text string) (readResponse func() (status int, content string)) {
	go func() { _, _ = io.WriteString(connection, text) }() // A failure shows in the response.
	return func() (int, string) {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(s.t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(s.t, err)
		return response.StatusCode, string(content)
	}
}

func formatRawRequest(method, target, token, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		method, target, token, len(body), body)
}

func TestPausedGatewayRefusesWritesThatWaited(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.options.MaxReplyTime = 0 // A paused gateway cannot answer.
		s.startLoad()
		token, namespacePath := s.createWriterTenant(), namespacesPath+"/"+writerTenant
		tenant := s.newTenantClient(token, s.Admin.Endpoints[0])
		_, err := tenant.Put(t.Context(), "key", []byte("current"), nil)
		require.NoError(t, err)
		requests := []string{
			formatRawRequest("PUT", "/v1/keys/key", token, "old"),
			formatRawRequest("PUT", "/v1/keys/key", token, strings.Repeat("x", 20<<20)), // more than the socket buffers hold
			formatRawRequest("DELETE", "/v1/keys/key", token, ""),
			formatRawRequest("PUT", namespacePath+"/values/key", token, "old"),
			formatRawRequest("DELETE", namespacePath+"/values/key", token, ""),
			formatRawRequest("PUT", namespacePath+"/bulk", token, `[{"key": "key", "value": "old"}]`),
			formatRawRequest("POST", namespacePath+"/bulk/delete", token, `["key"]`),
			formatRawRequest("DELETE", namespacePath, s.Admin.Token, ""),
			formatRawRequest("DELETE", "/v1/admin/tenants/"+writerTenant, s.Admin.Token, ""),
		}
		var idleConnections []net.Conn
		for range requests {
			connection := s.dialFirstGateway()
			s.startRawRequest(connection, formatRawRequest("GET", "/healthz", token, ""))()
			idleConnections = append(idleConnections, connection)
		}

		resume := pauseNodes(s, s.ListNodes(testcluster.Gateway)[0])
		var responses []func() (int, string)
		for index, text := range requests {
			responses = append(responses, s.startRawRequest(idleConnections[index], text), s.startRawRequest(s.dialFirstGateway(), text))
		}
		time.Sleep(replyLimit)
		resume()
		for index, readResponse := range responses {
			status, content := readResponse()
			assert.Equal(t, http.StatusServiceUnavailable, status, "request=%.80q", requests[index/2])
			assert.Contains(t, content, "waited up to", "request=%.80q", requests[index/2])
		}
		s.requireValue(tenant, "key", "current")

		// The time for which the gateway waits for a client does not count.
		time.Sleep(replyLimit)
		for _, connection := range []net.Conn{idleConnections[0], s.dialFirstGateway()} {
			status, content := s.startRawRequest(connection, requests[0])()
			require.Equal(t, http.StatusOK, status, content)
		}
		connection, half := s.dialFirstGateway(), len(requests[1])/2
		_, err = io.WriteString(connection, requests[1][:half])
		require.NoError(t, err)
		time.Sleep(replyLimit)
		status, content := s.startRawRequest(connection, requests[1][half:])()
		require.Equal(t, http.StatusOK, status, content)
	})
}

// recordingProxy forwards to the first gateway, and keeps the last request so that a test can deliver it again.
type recordingProxy struct {
	*httptest.Server
	requestCount atomic.Int64
	lastRequest  atomic.Pointer[string]
}

func (s *scenario) startRecordingProxy() *recordingProxy {
	target, err := url.Parse(s.Admin.Endpoints[0])
	require.NoError(s.t, err)
	proxy, forwarder := &recordingProxy{}, httputil.NewSingleHostReverseProxy(target)
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		text, err := httputil.DumpRequest(request, true)
		assert.NoError(s.t, err)
		proxy.requestCount.Add(1)
		proxy.lastRequest.Store(new(string(text)))
		forwarder.ServeHTTP(writer, request)
	}))
	s.t.Cleanup(proxy.Close)
	return proxy
}

func TestAttemptDelayedByProxyTakesNoEffect(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		proxy := s.startRecordingProxy()
		tenant := s.newTenantClient(s.createWriterTenant(), proxy.URL)
		delayed := map[string]string{}
		putAndOverwrite := func(key string) {
			_, err := tenant.Put(t.Context(), key, []byte("first"), nil)
			require.NoError(t, err)
			delayed[key] = *proxy.lastRequest.Load()
			_, err = tenant.Put(t.Context(), key, []byte("second"), nil)
			require.NoError(t, err)
		}
		putAndOverwrite("moved")
		require.EqualValues(t, 2+1, proxy.requestCount.Load(), "only the first write needs an extra request")
		deliverDelayed := func(expectedStatus int) {
			for key, text := range delayed {
				status, content := s.startRawRequest(s.dialFirstGateway(), text)()
				s.requireValue(tenant, key, "second")
				require.Equal(t, expectedStatus, status, "key=%s: %s", key, content)
			}
		}

		// The new group's elapsed time is less than the deadline's throughout.
		time.Sleep(2 * replyLimit)
		var added admin.Group
		require.NoError(t, s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/groups", nil, &added))
		s.WaitUntil("the range has moved", func(ctx context.Context) error {
			move := admin.MoveRangeRequest{Tenant: writerTenant, Start: "m", GroupID: added.ID}
			return s.Admin.Call(ctx, http.MethodPost, "/v1/admin/ranges/move", move, nil)
		})
		time.Sleep(time.Second) // for the gateway to learn the routes
		putAndOverwrite("fixed")
		deliverDelayed(http.StatusOK)
		time.Sleep(resultRetention)
		deliverDelayed(http.StatusConflict)

		previousCount := proxy.requestCount.Load()
		require.NoError(t, tenant.Delete(t.Context(), "moved", nil))
		require.Equal(t, previousCount+1, proxy.requestCount.Load(), "reads renew the deadline")
	})
}

func TestRangeMovesFailNoWriteOfTheClient(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		tenant := s.newTenantClient(s.createWriterTenant(), s.Admin.Endpoints...)
		groups, moveCount := s.GetStatus().Groups[1:], 0 // The root group is the first.
		s.startRepeatedCall("/v1/admin/ranges/move", func() any {
			moveCount++
			return admin.MoveRangeRequest{Tenant: writerTenant, Start: "4", GroupID: groups[moveCount%len(groups)].ID}
		})
		for index := range 8 {
			s.background.Go(func() {
				// The conditions fail if a write is applied twice, or without its acknowledgement.
				options, value := client.PutOptions{IfAbsent: true}, bytes.Repeat([]byte("v"), 1+index%2*100_000)
				for s.backgroundContext.Err() == nil {
					entry, err := tenant.Put(t.Context(), fmt.Sprint(index), value, &options)
					if !assert.NoError(t, err) {
						return
					}
					options = client.PutOptions{IfVersion: &entry.Version}
				}
			})
		}
		time.Sleep(20 * time.Second)
	})
}
