package socket

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteContinuesAfterATimeout(t *testing.T) {
	for _, config := range []*tls.Config{nil, newServerConfig()} {
		raw, poller := connectPolled(t, config, time.Now().Add(time.Minute))
		client := io.ReadWriter(raw)
		if config != nil {
			client = tls.Client(raw, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The peer is this test.
		}
		_, err := client.Write([]byte("request"))
		require.NoError(t, err)
		connection, expected := poller.takeConnection(t), make([]byte, 48<<20)
		rand.Read(expected)
		data := bytes.Clone(expected)
		count, err := connection.WriteUntil(data, time.Now().Add(50*time.Millisecond))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		clear(data)

		actual, readErr := make([]byte, len(expected)), make(chan error)
		go func() {
			_, err := io.ReadFull(client, actual)
			readErr <- err
		}()
		require.NoError(t, connection.Flush())
		_, err = connection.Write(expected[count:])
		require.NoError(t, err)
		require.NoError(t, <-readErr)
		require.True(t, bytes.Equal(expected, actual))
	}
}
