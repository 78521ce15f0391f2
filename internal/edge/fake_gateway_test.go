package edge

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/transport"
)

const (
	edgeToken   = "edge"
	testTimeout = time.Minute
)

// fakeGateway serves gets, puts and deletes over plain HTTP. The tenant of a token is its first character.
type fakeGateway struct {
	mutex    sync.Mutex
	values   map[string]fakeValue // by the tenant's id and the key
	version  int
	requests []*http.Request
	// intercept, unless nil, follows the evaluation of each request, and may replace its response.
	intercept func(request *http.Request, response *httptest.ResponseRecorder)
	// serveChanges is set before the first request, or nil.
	serveChanges func(request *http.Request, response *httptest.ResponseRecorder)
}

type fakeValue struct {
	version int
	content string
}

func (g *fakeGateway) setValue(tenantID, key, content string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.version++
	g.values[tenantID+key] = fakeValue{g.version, content}
}

func (g *fakeGateway) setIntercept(intercept func(*http.Request, *httptest.ResponseRecorder)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.intercept = intercept
}

func (g *fakeGateway) takeRequests() (requests []*http.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requests, g.requests = g.requests, nil
	return requests
}

func refuseRequest(response *httptest.ResponseRecorder, status int, code, message string) {
	response.Header().Set("X-Certkv-Error", code)
	response.Code = status
	response.Body.Reset()
	fmt.Fprintf(response.Body, `{"error":{"code":%q,"message":%q}}`, code, message)
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	response := httptest.NewRecorder()
	response.Header().Set("X-Certkv", "1")
	switch {
	case request.URL.Path == "/v1/stream":
		refuseRequest(response, 400, "path_unknown", "no streams")
	case request.URL.Path == "/v1/usage" && request.Header.Get("Authorization") == "Bearer "+edgeToken:
		refuseRequest(response, 403, "tenant_id_required", "name the tenant")
	case request.URL.Path == changesPath && g.serveChanges != nil:
		g.serveChanges(request, response)
	case request.URL.Path == changesPath:
		refuseRequest(response, 400, "path_unknown", "no changes")
	default:
		if intercept := g.evaluateRequest(request, string(content), response); intercept != nil {
			intercept(request, response)
		}
	}
	for name, values := range response.Header() {
		writer.Header()[name] = values
	}
	writer.Header().Set("Content-Length", fmt.Sprint(response.Body.Len()))
	writer.WriteHeader(response.Code)
	_, _ = writer.Write(response.Body.Bytes())
}

func (g *fakeGateway) evaluateRequest(request *http.Request, content string, response *httptest.ResponseRecorder) func(*http.Request, *httptest.ResponseRecorder) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requests = append(g.requests, request)
	tenantID := cmp.Or(request.Header.Get(attribute.TenantHeader), request.Header.Get("Authorization")[len("Bearer "):][:1])
	name, header := tenantID+cmp.Or(request.URL.Query().Get("key"), strings.TrimPrefix(request.URL.Path, keyPathPrefix)), response.Header()
	header.Set(attribute.TenantHeader, tenantID)
	header.Set(attribute.ConfirmationHeader, "4000")
	header.Set("X-Write-Deadline", fmt.Sprint("deadline-", len(g.requests)))
	switch value, exists := g.values[name]; {
	case request.Method == http.MethodPut:
		g.version++
		g.values[name] = fakeValue{g.version, content}
	case request.Method == http.MethodDelete && request.URL.Path == listPath:
		clear(g.values)
	case request.Method == http.MethodDelete:
		delete(g.values, name)
	case !exists:
		refuseRequest(response, 404, "key_not_found", "the key does not exist")
	default:
		hash := body.Sum([]byte(value.content)).String()
		header.Set("ETag", fmt.Sprintf(`"%d"`, value.version))
		header.Set(contentHashHeader, hash)
		if request.Header.Get(attribute.CachedHashHeader) == hash || request.Header.Get("If-None-Match") == "*" {
			response.Code = http.StatusNotModified
		} else {
			response.Body.WriteString(value.content)
		}
	}
	return g.intercept
}

// fixture is an edge process with a fake gateway, and a clock that only the test advances.
type fixture struct {
	*fakeGateway
	t                     *testing.T
	server                *Server
	workerdURL, nativeURL string
	elapsed               atomic.Int64
	stop                  func() error
}

func startFixture(t *testing.T, edits ...func(*Options)) *fixture {
	f := &fixture{fakeGateway: &fakeGateway{values: map[string]fakeValue{}}, t: t}
	gateway := httptest.NewServer(f.fakeGateway)
	t.Cleanup(gateway.Close)
	options := Options{Client: transport.Config{Endpoints: []string{gateway.URL}, Token: edgeToken}, Logger: slog.New(slog.DiscardHandler)}
	for _, edit := range edits {
		edit(&options)
	}
	var err error
	f.server, err = New(options)
	require.NoError(t, err)
	start := bootclock.Read()
	f.server.readClock = func() bootclock.Reading {
		return bootclock.Reading{Now: start.Now.Add(time.Duration(f.elapsed.Load())), UnixMs: start.UnixMs}
	}
	workerdListener, nativeListener := listenOn(t, "127.0.0.1:0"), listenOn(t, "127.0.0.1:0")
	f.workerdURL, f.nativeURL = "http://"+workerdListener.Addr().String(), "http://"+nativeListener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(ctx, workerdListener, nativeListener) }()
	f.stop = sync.OnceValue(func() error {
		cancel()
		return <-served
	})
	t.Cleanup(func() { _ = f.stop() })
	return f
}

func listenOn(t *testing.T, address string) net.Listener {
	listener, err := Listen(address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (f *fixture) advanceClock(duration time.Duration) { f.elapsed.Add(int64(duration)) }

type result struct {
	status          int
	reason, content string
	header          http.Header
}

// sendRequest takes an empty token for the edge token and tenant 1, and headers as pairs of name and value.
// A failure of the connection has the status 0.
func (f *fixture) sendRequest(token, method, url, content string, headers ...string) result {
	request, err := http.NewRequest(method, url, strings.NewReader(content))
	if err != nil {
		return result{reason: err.Error()}
	}
	if token == "" {
		request.Header.Set(attribute.TenantHeader, "1")
	} else {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Close = true // net/http repeats some requests on a connection that it has reused.
	response, err := (&http.Client{Timeout: testTimeout}).Do(request)
	if err != nil {
		return result{reason: err.Error()}
	}
	defer response.Body.Close()
	received, _ := io.ReadAll(response.Body)
	return result{response.StatusCode, response.Status[len("200 "):], string(received), response.Header}
}

func (f *fixture) getCached(token string) result {
	return f.sendRequest(token, "GET", f.workerdURL+"/key?urlencoded=true&cache_ttl=60", "")
}

// requireCached takes an empty expectedContent for an absent key.
func (f *fixture) requireCached(token, expectedContent string, expectedSource source) {
	f.t.Helper()
	actual := f.getCached(token)
	require.Equal(f.t, []string{expectedContent, string(expectedSource)}, []string{actual.content, actual.header.Get("CF-Cache-Status")}, actual.reason)
}

// startHeld returns once the gateway has evaluated the request of send. finish lets its response go, and returns the result.
func (f *fixture) startHeld(send func() result) (finish func() result) {
	evaluated, released, results := make(chan struct{}), make(chan struct{}), make(chan result, 1)
	f.setIntercept(func(*http.Request, *httptest.ResponseRecorder) {
		f.setIntercept(nil)
		close(evaluated)
		<-released
	})
	go func() { results <- send() }()
	<-evaluated
	finish = sync.OnceValue(func() result {
		close(released)
		return <-results
	})
	f.t.Cleanup(func() { finish() })
	return finish
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}
