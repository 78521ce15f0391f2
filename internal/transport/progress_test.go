package transport

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/encoding/stream/streamtest"
)

// pipeListener has connections in memory, which work in virtual time.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func connectInMemory(t *testing.T, handler http.HandlerFunc) *Transport {
	listener, server := make(pipeListener), &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	sender, err := New(Config{Endpoints: []string{"http://127.0.0.1"}, Token: "token"})
	require.NoError(t, err)
	sender.connections.DialContext = func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		listener <- remote
		return local, nil
	}
	t.Cleanup(func() {
		time.Sleep(time.Hour) // Every handler ends.
		require.NoError(t, server.Close())
	})
	return sender
}

func TestLongRequestEndsOnlyOnASilentGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		pauseStart, pauseEnd := 5*time.Minute, 5*time.Minute+10*time.Second
		sender := connectInMemory(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			if elapsed := time.Since(startedAt); elapsed < pauseEnd && (request.URL.Path != "/healthz" || elapsed > pauseStart) {
				<-request.Context().Done()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var retryCount int
		sender.config.OnRetry = func(error) { retryCount++ }
		require.NoError(t, sender.Send(ctx, &Request{Method: http.MethodPost, Target: "/reconcile", IsIdempotent: true, IsLongRunning: true}))
		require.Equal(t, 1, retryCount)
	})
}

func TestSlowStreamDoesNotStallItsLaterCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := connectInMemory(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			if request.URL.Path != stream.Path {
				time.Sleep(time.Second)
				return
			}
			peer, _ := streamtest.Accept(writer, 1000)
			defer peer.Close()
			for frame, err := peer.ReadFrame(); err == nil; frame, err = peer.ReadFrame() {
				if frame.Type == stream.TypeMessage {
					time.Sleep(time.Second)
					header := []byte("HTTP/1.1 200 OK\r\nX-Certkv: 1\r\n\r\n")
					_ = peer.WriteFrames(stream.Frame{Type: stream.TypeMessage, IsLast: true, ID: frame.ID, Header: header})
				}
			}
		})
		sender.config.RetryTimeout = -1
		var calls errgroup.Group
		for range 60 {
			calls.Go(func() error {
				return sender.Send(t.Context(), &Request{Method: http.MethodGet, Target: "/v1/key?key=a"})
			})
		}
		require.NoError(t, calls.Wait())
	})
}
