package rpc

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProtocolMismatchNamesTheRemedyOnBothSides(t *testing.T) {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	var output bytes.Buffer
	config := &tls.Config{NextProtos: []string{protocolName}, GetConfigForClient: newMismatchLogger(slog.New(slog.NewTextHandler(&output, nil)))}
	serverResult := make(chan error, 1)
	go func() { serverResult <- tls.Server(serverSocket, config).HandshakeContext(t.Context()) }()
	err := tls.Client(clientSocket, &tls.Config{ServerName: "node", NextProtos: []string{"certkv/1"}}).HandshakeContext(t.Context())
	require.ErrorIs(t, explainHandshakeError(clientSocket.RemoteAddr(), err), errProtocolMismatch)
	require.Error(t, <-serverResult)
	require.Contains(t, output.String(), "certkv/1")
	require.Contains(t, output.String(), "stop every node")
}
