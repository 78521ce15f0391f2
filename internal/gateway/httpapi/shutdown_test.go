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

func TestShutdownAnswersIdleConnectionsWhileRequestsArrive(t *testing.T) {
	secureOptions, clientConfig := writeTestCertificate(t)
	for scheme, options := range map[string]Options{"http": {}, "https": secureOptions} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			listener, err := socket.Listen("127.0.0.1:0", stallTimeout)
			require.NoError(t, err)
			s := &server{gateway: gatewaytest.Start(t)}
			httpServer, err := s.newDispatcher(options)
			require.NoError(t, err)
			served, stopped := make(chan error, 1), make(chan error, 1)
			go func() { served <- httpServer.Serve(listener) }()
			connections := make([]net.Conn, 100)
			for index := range connections {
				if scheme == "https" {
					connections[index], err = tls.Dial("tcp", listener.Addr().String(), clientConfig)
				} else {
					connections[index], err = net.Dial("tcp", listener.Addr().String())
				}
				require.NoError(t, err)
				defer connections[index].Close()
				sendGet(t, connections[index], "/healthz")
			}

			go func() { stopped <- s.shutdown.stopDispatcher(t.Context(), httpServer, listener, served, 0) }()
			require.Eventually(t, s.shutdown.isDraining.Load, time.Minute, time.Millisecond)
			// These requests span twice the quiet period. The first connection stays unused.
			for _, connection := range connections[1:] {
				time.Sleep(2 * quietPeriod / time.Duration(len(connections)))
				status, mustClose, content := sendGet(t, connection, "/readyz")
				require.Equal(t, http.StatusServiceUnavailable, status)
				require.Contains(t, content, "shutting_down")
				require.True(t, mustClose)
			}
			require.NoError(t, <-stopped)
			_, err = connections[0].Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		})
	}
}
