package httpapi

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/socket"
)

// writeTestCertificate returns options with the certificate of httptest, and a client configuration that trusts it.
func writeTestCertificate(t *testing.T) (Options, *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "tls.pem")
	encoded := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return Options{TLSCertificateFile: path, TLSKeyFile: path}, donor.Client().Transport.(*http.Transport).TLSClientConfig
}

// sendGet does not retry, and does not notice that an idle connection was closed.
func sendGet(t *testing.T, connection net.Conn, path string) (status int, mustClose bool, content string) {
	t.Helper()
	_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Close, string(received)
}

// startShutdown returns idle connections to a gateway that has begun to drain, and the result of its shutdown.
func startShutdown(t *testing.T, options Options, connectionCount int, dial func(address string) (net.Conn, error)) ([]net.Conn, <-chan error) {
	listener, err := socket.Listen("127.0.0.1:0", stallTimeout)
	require.NoError(t, err)
	s := &server{gateway: gatewaytest.Start(t)}
	dispatcher, err := s.newDispatcher(options)
	require.NoError(t, err)
	served, stopped := make(chan error, 1), make(chan error, 1)
	go func() { served <- dispatcher.Serve(listener) }()
	connections := make([]net.Conn, connectionCount)
	for index := range connections {
		connections[index], err = dial(listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connections[index].Close() })
		sendGet(t, connections[index], "/healthz")
	}
	go func() { stopped <- s.shutdown.stopDispatcher(t.Context(), dispatcher, listener, served, 0) }()
	require.Eventually(t, s.shutdown.isDraining.Load, time.Minute, time.Millisecond)
	return connections, stopped
}

func TestShutdownKeepsIdleConnectionsWhileARequestStalls(t *testing.T) {
	t.Parallel()
	connections, stopped := startShutdown(t, Options{}, 2, func(address string) (net.Conn, error) { return net.Dial("tcp", address) })
	stalled, idle := connections[0], connections[1]
	_, err := io.WriteString(stalled, "GET /healthz HTTP/1.1\r\n")
	require.NoError(t, err)
	time.Sleep(2 * quietPeriod)

	status, mustClose, _ := sendGet(t, idle, "/healthz")
	require.Equal(t, http.StatusOK, status)
	require.True(t, mustClose)
	require.NoError(t, stalled.Close())
	require.NoError(t, <-stopped)
}

func TestShutdownAnswersIdleConnectionsWhileRequestsArrive(t *testing.T) {
	secureOptions, clientConfig := writeTestCertificate(t)
	for scheme, options := range map[string]Options{"http": {}, "https": secureOptions} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			connections, stopped := startShutdown(t, options, 100, func(address string) (net.Conn, error) {
				if scheme == "https" {
					return tls.Dial("tcp", address, clientConfig)
				}
				return net.Dial("tcp", address)
			})
			// These requests span twice the quiet period. The first connection stays unused.
			for _, connection := range connections[1:] {
				time.Sleep(2 * quietPeriod / time.Duration(len(connections)))
				status, mustClose, content := sendGet(t, connection, "/readyz")
				require.Equal(t, http.StatusServiceUnavailable, status)
				require.Contains(t, content, "shutting_down")
				require.True(t, mustClose)
			}
			require.NoError(t, <-stopped)
			_, err := connections[0].Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		})
	}
}
