package socket

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialUsesALookupThatOutlastedAnEarlierDial(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	answers, original := make(chan []string, 1), systemResolver
	t.Cleanup(func() { systemResolver = original })
	systemResolver = &resolver{lookupHost: func(ctx context.Context, _ string) ([]string, error) {
		select {
		case addresses := <-answers:
			return addresses, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
	address := net.JoinHostPort("localhost", port)

	_, err = Dial(address, nil, 20*time.Millisecond, time.Second)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	// Only the first lookup is ever answered. The source address cannot reach its first result.
	answers <- []string{"::1", "127.0.0.1"}
	require.Eventually(t, func() bool {
		connection, err := Dial(address, net.IPv4(127, 0, 0, 1), 400*time.Millisecond, time.Second)
		return err == nil && connection.Close() == nil
	}, 30*time.Second, time.Millisecond)
}
