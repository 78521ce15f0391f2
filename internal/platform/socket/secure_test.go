package socket

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// heldConn collects its output in held while that is not nil.
type heldConn struct {
	net.Conn
	held *bytes.Buffer
}

func (c *heldConn) Write(data []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(data)
	}
	return c.Conn.Write(data)
}

func newServerConfig() *tls.Config {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	return &tls.Config{Certificates: donor.TLS.Certificates, MinVersion: tls.VersionTLS12}
}

func TestSecurePollerLosesNoInputAtAnyPacketSize(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, packetSize := range []int{3, 1000, 1 << 20} {
			raw, poller := connectPolled(t, newServerConfig(), time.Now().Add(time.Minute))
			output := &heldConn{Conn: raw}
			client := tls.Client(output, &tls.Config{InsecureSkipVerify: true, MinVersion: version, MaxVersion: version}) //nolint:gosec // The peer is this test.
			require.NoError(t, client.Handshake())
			expected := make([]byte, 30_000)
			rand.Read(expected)
			output.held = &bytes.Buffer{}
			for chunk := range slices.Chunk(expected, 7777) {
				_, err := client.Write(chunk)
				require.NoError(t, err)
			}
			// The client sends nothing further, so only the poller can find the input that TLS has buffered.
			go func() {
				for packet := range slices.Chunk(output.held.Bytes(), packetSize) {
					_, err := raw.Write(packet)
					assert.NoError(t, err)
				}
			}()
			var actual []byte
			for destination := make([]byte, 1000); len(actual) < len(expected); {
				connection := poller.takeConnection(t)
				count, err := connection.TryRead(destination)
				require.NoError(t, err)
				actual = append(actual, destination[:count]...)
				connection.Release(time.Time{})
			}
			require.True(t, bytes.Equal(expected, actual))
			poller.CloseIdle(time.Now())
			_, err := client.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
	}
}

func TestFailedHandshakeClosesTheConnection(t *testing.T) {
	for input, timeout := range map[string]time.Duration{"GET / HTTP/1.1\r\n\r\n": time.Hour, "": 10 * time.Millisecond} {
		client, poller := connectPolled(t, newServerConfig(), time.Now().Add(timeout))
		_, err := client.Write([]byte(input))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return poller.Count() == 0 }, time.Minute, time.Millisecond)
	}
}
