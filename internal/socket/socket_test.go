package socket

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectPolled returns a client whose peer is in a new Poller. Poll fails after a minute.
func connectPolled(t *testing.T, tlsConfig *tls.Config, idleDeadline time.Time) (net.Conn, *Poller) {
	t.Helper()
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	client, err := Dial(listener.Addr().String(), nil, time.Minute, time.Minute)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	poller, err := NewPoller(tlsConfig)
	require.NoError(t, err)
	require.NoError(t, poller.Add(accepted, idleDeadline))
	timer := time.AfterFunc(time.Minute, poller.Interrupt)
	t.Cleanup(func() {
		timer.Stop()
		_ = client.Close()
		poller.Interrupt()
		poller.Close()
	})
	return client, poller
}

func TestPollerLosesNeitherInputNorHangup(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Time{})
	expected := make([]byte, 100_000)
	rand.Read(expected)
	go func() {
		defer client.Close()
		for chunk := range slices.Chunk(expected, 777) {
			_, err := client.Write(chunk)
			assert.NoError(t, err)
		}
	}()
	var actual []byte
	for destination := make([]byte, 1000); poller.Count() > 0; {
		ready, err := poller.Poll(nil, true)
		require.NoError(t, err)
		for _, connection := range ready {
			count, err := connection.TryRead(destination)
			if actual = append(actual, destination[:count]...); err != nil {
				require.ErrorIs(t, err, io.EOF)
				connection.Close()
			} else {
				connection.Release(time.Time{})
			}
		}
	}
	require.True(t, bytes.Equal(expected, actual))
}

func TestOwnerCanWaitAndIsSafeFromIdleTimeout(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Now().Add(time.Hour))
	poller.CloseIdle(time.Now())
	_, err := client.Write([]byte("x"))
	require.NoError(t, err)
	ready, err := poller.Poll(nil, true)
	require.NoError(t, err)
	connection, farFuture := ready[0], time.Now().Add(2*time.Hour)
	poller.CloseIdle(farFuture)

	_, err = connection.Read(make([]byte, 2), farFuture)
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 2), time.Now().Add(time.Millisecond))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	expected := make([]byte, 16<<20)
	rand.Read(expected)
	go func() {
		_, err := connection.Write(expected, farFuture, nil)
		assert.NoError(t, err)
		connection.Release(time.Now())
		poller.CloseIdle(farFuture)
	}()
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
