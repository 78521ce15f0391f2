package rpc

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
)

const (
	handshakeTimeout = 5 * time.Second
	// Without this limit, retransmission backoff keeps a connection silent long after a partition heals.
	stallTimeout     = 3 * time.Second
	socketBufferSize = 256 << 10
)

func newTLSConfig(node *credentials.Node) *tls.Config {
	config := node.NewTLSConfig()
	config.NextProtos = []string{protocolName}
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

// secureSocket is an established connection.
type secureSocket struct {
	*tls.Conn
	raw  *bufferedSocket
	peer credentials.Identity
	// incarnation identifies the peer's process.
	incarnation       uint64
	authorizedVersion atomic.Uint64
}

// completeHandshake closes connection on failure. wrap is tls.Client or tls.Server.
func completeHandshake(connection net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
	timeout time.Duration, greet func(*secureSocket) error,
) (*secureSocket, error) {
	socket := &secureSocket{raw: &bufferedSocket{Conn: connection}}
	socket.Conn = wrap(socket.raw, config)
	timer := time.AfterFunc(timeout, socket.abort)
	err := socket.authenticate()
	if err == nil {
		err = greet(socket)
	}
	if !timer.Stop() {
		err = fmt.Errorf("handshake took over %s", timeout)
	}
	if err != nil {
		socket.abort()
		return nil, err
	}
	return socket, nil
}

func (s *secureSocket) authenticate() (err error) {
	if err := s.Handshake(); err != nil {
		return explainHandshakeError(s.RemoteAddr(), err)
	}
	state := s.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return fmt.Errorf("peer negotiated protocol %q, expected %q", state.NegotiatedProtocol, protocolName)
	}
	s.peer, err = credentials.ParseIdentity(state.PeerCertificates[0])
	return err
}

// abort closes the socket without the TLS alert, whose write could block.
func (s *secureSocket) abort() { _ = s.raw.Close() }
