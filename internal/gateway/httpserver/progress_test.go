package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/socket"
)

// longWorkHandler answers once ctx has ended.
type longWorkHandler struct {
	Handler
	ctx context.Context
}

func (h longWorkHandler) ServeRequest(exchange *Exchange) {
	exchange.RunWithProgress(func() { <-h.ctx.Done() })
	exchange.SetBody([]byte("refused"))
	exchange.SetStatus(http.StatusConflict)
}

func TestProgressPrecedesTheResponseOfLongWork(t *testing.T) {
	listener, err := socket.Listen("127.0.0.1:0", time.Hour)
	require.NoError(t, err)
	workCtx, finishWork := context.WithCancel(t.Context())
	defer finishWork()
	s := &testServer{t: t, Server: Start(eventlooptest.StartLoop(t), listener, nil, longWorkHandler{ctx: workCtx}, slog.New(slog.DiscardHandler), DefaultIdleTimeout)}
	t.Cleanup(func() { assert.NoError(t, s.Shutdown(context.Background())) })
	client := s.connect()
	client.send(client.formatGet("key"))
	wrapper, err := http.ReadResponse(client.reader, nil)
	require.NoError(t, err)
	defer wrapper.Body.Close()
	require.True(t, progress.IsWrapper(wrapper))
	_, err = io.CopyN(io.Discard, wrapper.Body, int64(len(progress.Filler)))
	require.NoError(t, err)

	finishWork()
	response, err := progress.ReadResponse(wrapper.Body)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusConflict, response.StatusCode)
	require.True(t, response.Close)
	for _, name := range []string{"X-Certkv", "X-Request-Id"} {
		require.Equal(t, response.Header.Get(name), wrapper.Header.Get(name), name)
	}
}
