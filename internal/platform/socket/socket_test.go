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
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// testPoller hands the connections that have input to the test's goroutine.
type testPoller struct {
	*Poller
	ready chan *PolledConn
}

func (p testPoller) takeConnection(t *testing.T) *PolledConn {
	t.Helper()
	select {
	case connection := <-p.ready:
		connection.Task = p.loop.AdoptGoroutine()
		return connection
	case <-time.After(time.Minute):
		require.FailNow(t, "no connection has input")
		return nil
	}
}

// stallingWatcher blocks the loop's poll. A blocked job would only have its runner replaced.
type stallingWatcher chan struct{}

func (w stallingWatcher) HandleEvents(uint32) { w <- struct{}{}; <-w }

func (p testPoller) stallLoop(t *testing.T) (resume func()) {
	stall := make(stallingWatcher)
	descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, p.loop.Watch(descriptor, inputEvents, stall))
	<-stall
	p.loop.Unwatch(descriptor)
	require.NoError(t, unix.Close(descriptor))
	return func() { close(stall) }
}

// connectPolled returns a client whose peer is in a new Poller.
func connectPolled(t *testing.T, tlsConfig *tls.Config, idleDeadline time.Time) (net.Conn, testPoller) {
	t.Helper()
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	client, err := Dial(listener.Addr().String(), nil, time.Minute, time.Minute)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	loop, err := eventloop.New()
	require.NoError(t, err)
	poller := testPoller{ready: make(chan *PolledConn, 16)}
	poller.Poller = NewPoller(loop, tlsConfig, func(connection *PolledConn) { poller.ready <- connection })
	require.NoError(t, poller.Add(accepted, idleDeadline))
	t.Cleanup(func() {
		_ = client.Close()
		loop.Close()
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
		connection := poller.takeConnection(t)
		count, err := connection.TryRead(destination)
		if actual = append(actual, destination[:count]...); err != nil {
			require.ErrorIs(t, err, io.EOF)
			connection.Close()
		} else {
			connection.Release(time.Time{})
		}
	}
	require.True(t, bytes.Equal(expected, actual))
}

func TestOwnerCanWaitAndIsSafeFromIdleTimeout(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Now().Add(time.Hour))
	poller.CloseIdle(time.Now())
	_, err := client.Write([]byte("x"))
	require.NoError(t, err)
	connection, farFuture := poller.takeConnection(t), time.Now().Add(2*time.Hour)
	poller.CloseIdle(farFuture)

	_, err = connection.Read(make([]byte, 2), farFuture)
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 2), time.Now().Add(time.Millisecond))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	expected := make([]byte, 16<<20)
	rand.Read(expected)
	go func() {
		_, err := connection.Write(expected)
		assert.NoError(t, err)
		connection.Release(time.Now())
		poller.CloseIdle(farFuture)
	}()
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
