package socket

import (
	"crypto/tls"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestPeerWithAClosedWindowHasTimeToReadItsBuffer(t *testing.T) {
	t.Parallel()
	const size, stallTimeoutMs = 512 << 10, 1000
	client, poller := connectPolled(t, nil, time.Time{})
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	connection := poller.takeConnection(t)
	defer connection.Close()
	connection.stallTimeout = stallTimeoutMs * time.Millisecond
	require.NoError(t, unix.SetsockoptInt(connection.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, stallTimeoutMs))
	count, _ := connection.WriteUntil(make([]byte, size), time.Now())
	time.Sleep(3 * connection.stallTimeout)
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = io.CopyN(io.Discard, client, int64(count))
	require.NoError(t, err)
}

func TestStallExtensionIsBoundedAndEndsForASilentPeer(t *testing.T) {
	information := unix.TCPInfo{Bytes_acked: 1 << 50, Last_ack_recv: 60_000}
	require.Equal(t, maxStallExtension, getStallExtension(&information, time.Minute))
	information.Unacked, information.Retransmits = 1, 1
	require.Zero(t, getStallExtension(&information, time.Minute))
}

func TestTimedWriteContinuesARecordAfterATimeout(t *testing.T) {
	raw, poller := connectPolled(t, newServerConfig(), time.Now().Add(time.Minute))
	client := tls.Client(raw, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The peer is this test.
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	connection, data := poller.takeConnection(t), make([]byte, 8<<20)
	count, err := connection.WriteUntil(data, time.Now())
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := io.CopyN(io.Discard, client, int64(len(data)))
		return err
	})
	_, err = connection.WriteUntil(data[count:], time.Now().Add(time.Minute))
	require.NoError(t, err)
	require.NoError(t, reader.Wait())
}
