package transport

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARefusedDialCountsAsProgress(t *testing.T) {
	for cause, expected := range map[error]bool{syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false, os.ErrDeadlineExceeded: false} {
		synctest.Test(t, func(t *testing.T) {
			sender := connectInMemory(t, nil)
			sender.connections.DialContext = func(context.Context, string, string) (net.Conn, error) {
				return nil, &net.OpError{Op: "dial", Err: cause}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var hasProgress bool
			sender.probeGateway(ctx, "http://127.0.0.1", func() { hasProgress = true })
			require.Equal(t, expected, hasProgress, cause)
		})
	}
}
