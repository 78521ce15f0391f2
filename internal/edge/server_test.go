package edge

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/transport"
)

func TestShutdownFinishesTheCallsInProgressAndEndsTheWaits(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	finishPut := f.startHeld(func() result { return f.sendRequest("", "PUT", f.workerdURL+"/key", "value") })
	f.setIntercept(func(request *http.Request, _ *httptest.ResponseRecorder) { <-request.Context().Done() })
	waited, stopped := make(chan result, 1), make(chan error, 1)
	go func() { waited <- f.sendRequest("", "GET", f.nativeURL+"/v1/keys/key?wait=300", "") }()
	waitUntil(t, func() bool { return f.server.waitSlots.GetUsed() == 1 && f.server.slots.GetUsed() == 1 })
	go func() { stopped <- f.stop() }()
	require.Equal(t, 503, (<-waited).status)
	require.Equal(t, 200, finishPut().status)
	require.NoError(t, <-stopped)
}

func TestTokenOfAnotherKindEndsTheProcess(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Certkv-Error", "tenant_token_required")
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer gateway.Close()
	server, err := New(Options{Client: transport.Config{Endpoints: []string{gateway.URL}, Token: "admin"}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.ErrorContains(t, server.Serve(t.Context(), listenOn(t, "127.0.0.1:0"), nil), "is not an edge token")
}

// publicListener only claims to have a public address.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestEdgeTokenIsNotOfferedBeyondTheHost(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, startFixture(t).server.Serve(t.Context(), publicListener{listenOn(t, "127.0.0.1:0")}, nil), "is not a loopback address")
}

func TestRequestWithoutATokenNeedsTheEdgeToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(options *Options) { options.Client.Token = "" })
	require.Equal(t, 401, f.getCached("").status)
	f = startFixture(t)
	require.Equal(t, 401, f.sendRequest("", "GET", f.workerdURL+"/key", "", "Authorization", "Bearer").status)
	require.Empty(t, f.takeRequests())
}

func TestUnixSocketReplacesOnlyAnAbandonedOne(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory) // A socket's path has at most 107 bytes.
	first := listenOn(t, "unix:socket")
	_, err := Listen("unix:socket")
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	first.(*net.UnixListener).SetUnlinkOnClose(false)
	require.NoError(t, first.Close())
	listenOn(t, "unix:socket")
	require.NoError(t, os.WriteFile("file", nil, 0o600))
	_, err = Listen("unix:file")
	require.Error(t, err)
	require.FileExists(t, filepath.Join(directory, "file"))
}

func TestPassedSocketQueuesCallsWhileNoProcessRuns(t *testing.T) {
	t.Parallel()
	f, held := startFixture(t), listenOn(t, "127.0.0.1:0")
	f.setValue("1", "key", "value")
	inheritSocket := func() net.Listener {
		file, err := held.(*net.TCPListener).File()
		require.NoError(t, err)
		defer file.Close()
		descriptor, err := syscall.Dup(int(file.Fd()))
		require.NoError(t, err)
		return listenOn(t, fmt.Sprint("fd:", descriptor))
	}
	require.NoError(t, inheritSocket().Close())
	f.workerdURL = "http://" + held.Addr().String()
	connection := f.startRawRequest("GET /key HTTP/1.1\r\nHost: test\r\nX-Tenant-Id: 1\r\nConnection: close\r\n\r\n")
	inherited := inheritSocket()
	go func() { _ = f.server.Serve(t.Context(), inherited, nil) }()
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^HTTP/1.1 200 .*value$`, string(response))
}
