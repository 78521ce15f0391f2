package httpserver

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// throttledConn writes 1 KiB/s.
type throttledConn struct{ net.Conn }

func (c throttledConn) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, 256) {
		time.Sleep(250 * time.Millisecond)
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *testServer) connectThrottled() *testClient {
	client := s.connect()
	require.NoError(s.t, client.SetDeadline(time.Now().Add(4*clientTimeout)))
	client.Conn = throttledConn{client.Conn}
	return client
}

func TestSteadyUploadMayTakeLongForOneChunk(t *testing.T) {
	t.Parallel()
	client, value := newTestServer(t).connectThrottled(), strings.Repeat("v", 11<<10)
	client.send(client.formatRequest("PUT /key HTTP/1.1", "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(value), value))
	client.requireResponse("key" + value)
}

func TestSteadyUploadMayTakeLongForOneTLSRecord(t *testing.T) {
	t.Parallel()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	client, value := newTestServerWithTLS(t, donor.TLS).connectThrottled(), strings.Repeat("v", 11<<10)
	client.Conn = tls.Client(client.Conn, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}) //nolint:gosec // The peer is this test.
	client.reader.Reset(client.Conn)
	client.send(strings.TrimSuffix(client.formatPut("key", value), value))
	client.send(value)
	client.requireResponse("key" + value)
}

func TestShutdownWaitsForATransferThatProgresses(t *testing.T) {
	t.Parallel()
	s, value := newTestServer(t), strings.Repeat("v", 19<<10)
	client := s.startShutdown(1)[0]
	require.NoError(t, client.SetDeadline(time.Now().Add(4*clientTimeout)))
	client.send(strings.TrimSuffix(client.formatPut("key", value), value))
	client.Conn = throttledConn{client.Conn}
	client.send(value)
	client.requireResponse("key" + value)
	require.NoError(t, s.shutDown())
}
