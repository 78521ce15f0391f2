package transport

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/progress"
)

func TestLongRequestBehindAProxyCountsOnlyItsOwnProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		sender := connectInMemory(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == "/healthz":
				writer.Header().Set(progress.Header, "1")
			case attemptCount.Add(1) == 1: // Its gateway is paused.
				<-request.Context().Done()
			case assert.NotEmpty(t, request.Header.Get(progress.Header)):
				connection, _, _ := writer.(http.Hijacker).Hijack()
				defer connection.Close()
				_, _ = io.WriteString(connection, progress.WrapperHeader+"\r\n")
				for range 300 {
					time.Sleep(time.Second)
					_, _ = io.WriteString(connection, progress.Filler)
				}
				_, _ = io.WriteString(connection, "HTTP/1.1 201 Created\r\nX-Certkv: 1\r\nContent-Length: 4\r\n\r\ndone")
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var received *Response
		request := &Request{Method: http.MethodPost, Target: "/reconcile", IsIdempotent: true, IsLongRunning: true, MaxResponseBytes: 4}
		request.Decode = func(response *Response) error {
			received = response
			return nil
		}
		require.NoError(t, sender.Send(ctx, request))
		require.EqualValues(t, 2, attemptCount.Load())
		require.Equal(t, http.StatusCreated, received.StatusCode)
		require.Equal(t, "done", string(received.Body))
	})
}
