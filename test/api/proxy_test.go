package api_test

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/body"
)

// httpsEndpoint is a proxy or a gateway that a test has started.
type httpsEndpoint struct {
	t       *testing.T
	address string
	client  *http.Client
	// directory has its files.
	directory string
}

func (e httpsEndpoint) startRequest(request *http.Request) (*http.Response, error) {
	request.URL.Scheme, request.URL.Host, request.Host = "https", e.address, e.address
	return e.client.Do(request)
}

func (e httpsEndpoint) call(expected int, token, method, target, content string, headers ...string) response {
	e.t.Helper()
	received, err := e.startRequest(newRequest(e.t, token, method, target, content, headers...))
	require.NoError(e.t, err)
	defer received.Body.Close()
	receivedBody, err := io.ReadAll(received.Body)
	require.NoError(e.t, err)
	require.Equal(e.t, expected, received.StatusCode, "%s %.200s: %.500s", method, target, receivedBody)
	return response{received.StatusCode, received.Header, receivedBody}
}

func (e httpsEndpoint) waitUntilReady() {
	e.t.Helper()
	require.Eventually(e.t, func() bool {
		received, err := e.client.Get("https://" + e.address + "/readyz")
		return err == nil && received.Body.Close() == nil && received.StatusCode == http.StatusOK
	}, waitTimeout, pollInterval)
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// startProcess stops the process with SIGTERM at the end of the test.
func startProcess(t *testing.T, executable string, arguments ...string) *os.Process {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command.Process
}

var proxyFlags = map[string][]string{"nginx.conf": {"-e", "stderr", "-g", "daemon off;", "-c"}, "haproxy.cfg": {"-db", "-n", "256", "-f"}}

// startProxy changes only addresses, paths and users in a file of deploy/.
func startProxy(t *testing.T, name, firstAddress, secondURL string) httpsEndpoint {
	executable, err := exec.LookPath("/usr/sbin/" + strings.TrimSuffix(name, filepath.Ext(name)))
	if err != nil {
		t.Skipf("%v; .ci/run installs it", err)
	}
	directory, err := os.MkdirTemp("", "proxy") // The workers of nginx cannot enter that of t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o711))
	proxy := httpsEndpoint{t, findFreeAddress(t), writeCertificate(t, filepath.Join(directory, "proxy.pem"), time.Now().Add(time.Hour)), directory}
	configuration, err := os.ReadFile("../../deploy/" + name)
	require.NoError(t, err)
	adapted := strings.NewReplacer(
		"*:443", proxy.address, "10.0.0.21:7400", firstAddress, "10.0.0.22:7400", strings.TrimPrefix(secondURL, "http://"),
		"127.0.0.1:7399", findFreeAddress(t), "/etc/certkv", directory, "/run", directory, "/var/log/nginx", directory,
		"user haproxy", "", "group haproxy", "", "worker_processes auto", "worker_processes 2",
	).Replace(string(configuration))
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(adapted), 0o600))
	startProcess(t, executable, append(proxyFlags[name], path)...)
	proxy.waitUntilReady()
	return proxy
}

func runWithEachProxy(t *testing.T, stoppedAddress, gatewayURL string, check func(*testing.T, httpsEndpoint)) {
	for name := range proxyFlags {
		t.Run(name, func(t *testing.T) { check(t, startProxy(t, name, stoppedAddress, gatewayURL)) })
	}
}

func TestProxiesPreserveTheAPI(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		token := createNamespace(t).Token
		keys := []string{"n//b", "n/b", "n/./b", "n/x/../b", "n%252Fb", "n/b/", "a+b%20%3F%23", strings.Repeat("%D0%B6", 512)}
		metadata := `"` + strings.Repeat("ж", 500) + `"`
		for _, key := range keys {
			proxy.call(200, token, "PUT", "/v1/keys/"+key, key, "X-Metadata", metadata)
		}
		for _, key := range keys {
			require.Equal(t, key, string(requireStatus(t, 200, newRequest(t, token, "GET", "/v1/keys/"+key, "")).body))
			require.JSONEq(t, metadata, proxy.call(200, token, "GET", "/v1/keys/"+key, "").header.Get("X-Metadata"))
		}

		const target = "/v1/keys/large"
		value := strings.Repeat("x", body.MaxSize)
		etag := proxy.call(200, token, "PUT", target, value, "Content-Type", "text/html").header.Get("ETag")
		received := proxy.call(200, token, "GET", target, "", "Accept-Encoding", "gzip")
		require.Equal(t, etag, received.header.Get("ETag"))
		require.Equal(t, len(value), strings.Count(string(received.body), "x"))
		proxy.call(206, token, "GET", target, "", "Range", "bytes=1-2")
		proxy.call(304, token, "GET", target, "", "If-None-Match", etag)
		proxy.call(200, token, "PUT", target, "", "If-Match", etag)

		deadline := proxy.call(409, token, "PUT", target, "v", "X-Write-Deadline", "none").header.Get("X-Write-Deadline")
		renewed := proxy.call(200, token, "PUT", target, "v", "X-Write-Deadline", deadline, "X-Renew-Deadline", "1")
		require.NotContains(t, []string{deadline, renewed.header.Get("X-Write-Deadline")}, "")
		require.Contains(t, string(proxy.call(200, description.AdminToken, "GET", "/v1/admin/scrape-targets", "").body), proxy.address)
	})
}

// Each side sends the end of its body only after the other has received the start.
func TestProxiesStreamBothDirections(t *testing.T) {
	const prefixSize = 128 << 10
	prefixReceived := make(chan struct{})
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.CopyN(io.Discard, request.Body, 1); err != nil {
			return
		}
		prefixReceived <- struct{}{}
		_, _ = io.Copy(io.Discard, request.Body)
		fmt.Fprint(writer, "x")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer gateway.Close()
	runWithEachProxy(t, findFreeAddress(t), gateway.URL, func(t *testing.T, proxy httpsEndpoint) {
		reader, writer := io.Pipe()
		go func() {
			_, _ = writer.Write(make([]byte, prefixSize))
			select {
			case <-prefixReceived:
				_, _ = writer.Write([]byte{0})
				_ = writer.Close()
			case <-time.After(waitTimeout):
				writer.CloseWithError(os.ErrDeadlineExceeded)
			}
		}()
		request := newRequest(t, "", "PUT", "/v1/keys/k", "")
		request.Body, request.GetBody, request.ContentLength = reader, nil, prefixSize+1
		if strings.HasSuffix(t.Name(), "/haproxy.cfg") { // nginx refuses a chunked request.
			request.ContentLength = -1
		}
		received, err := proxy.startRequest(request)
		require.NoError(t, err)
		defer received.Body.Close()
		require.Equal(t, http.StatusOK, received.StatusCode)
		_, err = io.CopyN(io.Discard, received.Body, 1)
		require.NoError(t, err)
	})
}

func TestProxiesDoNotRepeatAWriteThatWasSent(t *testing.T) {
	var writeCount atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			writeCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	defer gateway.Close()
	runWithEachProxy(t, findFreeAddress(t), gateway.URL, func(t *testing.T, proxy httpsEndpoint) {
		for _, method := range []string{"PUT", "DELETE"} {
			proxy.call(200, "", "GET", "/v1/keys/k", "") // A proxy is most likely to retry on a reused connection.
			if received, err := proxy.startRequest(newRequest(t, "", method, "/v1/keys/k", "")); err == nil {
				require.NoError(t, received.Body.Close())
				require.Equal(t, http.StatusBadGateway, received.StatusCode)
			}
			require.EqualValues(t, 1, writeCount.Swap(0))
		}
	})
}

func TestProxiesUseAGatewayThatHasJustReturned(t *testing.T) {
	startServer := func(address string) *httptest.Server {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Connection", "close")
		}))
		require.NoError(t, server.Listener.Close())
		server.Listener = listener
		server.Start()
		t.Cleanup(server.Close)
		return server
	}
	firstAddress, second := findFreeAddress(t), startServer("127.0.0.1:0")
	runWithEachProxy(t, firstAddress, second.URL, func(_ *testing.T, proxy httpsEndpoint) {
		callRepeatedly := func() {
			for range 4 {
				proxy.call(200, "", "PUT", "/v1/keys/k", "")
			}
		}
		callRepeatedly()
		defer startServer(firstAddress).Close()
		second.Close()
		defer func() { second = startServer(second.Listener.Addr().String()) }()
		callRepeatedly()
	})
}

func TestHAProxyFollowsTheAffinity(t *testing.T) {
	ranges := map[string]string{"Bearer first": "100/1", "Bearer second": "65535/1", "Bearer both": "16384/32768"}
	startGateway := func(name string) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if text := ranges[request.Header.Get("Authorization")]; text != "" && request.Header.Get(affinity.RequestHeader) != "" {
				writer.Header().Set(affinity.ResponseHeader, text)
			}
			writer.Header().Set("Connection", "close")
			fmt.Fprint(writer, name)
		}))
		t.Cleanup(server.Close)
		return server
	}
	first, second := startGateway("g1"), startGateway("g2")
	proxy := startProxy(t, "haproxy.cfg", first.Listener.Addr().String(), second.URL)
	listGateways := func(token string) []string {
		proxy.call(200, token, "GET", "/v1/keys/k", "")
		names := map[string]bool{}
		for range 40 {
			names[string(proxy.call(200, token, "PUT", "/v1/keys/k", "").body)] = true
		}
		return slices.Sorted(maps.Keys(names))
	}
	require.Equal(t, []string{"g1"}, listGateways("first"))
	require.Equal(t, []string{"g2"}, listGateways("second"))
	require.Equal(t, []string{"g1", "g2"}, listGateways("both"))
	require.Equal(t, []string{"g1", "g2"}, listGateways("unknown"))
	first.Close()
	require.Equal(t, []string{"g2"}, listGateways("first"))
}
