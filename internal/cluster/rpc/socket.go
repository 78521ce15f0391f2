package rpc

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/tlsrecord"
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
	return config
}

// secureSocket is an established connection, with one reader and one writer at a time.
type secureSocket struct {
	raw                *bufferedSocket
	sending, receiving *tlsrecord.Cipher
	// unread is the rest of the data of the first openedRecordSize bytes of raw.input.
	unread           []byte
	openedRecordSize int

	peer credentials.Identity
	// incarnation identifies the peer's process.
	incarnation       uint64
	authorizedVersion atomic.Uint64
}

// completeHandshake closes connection on failure.
func completeHandshake(connection net.Conn, config *tls.Config, isClient bool,
	timeout time.Duration, greet func(*secureSocket) error,
) (*secureSocket, error) {
	socket := &secureSocket{raw: &bufferedSocket{Conn: connection}}
	timer := time.AfterFunc(timeout, socket.abort)
	err := socket.authenticate(config, isClient)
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

func (s *secureSocket) authenticate(config *tls.Config, isClient bool) error {
	session, err := tlsrecord.RunHandshake(s.raw.Conn, config, isClient)
	if err != nil {
		return explainHandshakeError(s.raw.RemoteAddr(), err)
	}
	s.sending, s.receiving = session.Sending, session.Receiving
	state := session.State
	if state.NegotiatedProtocol != protocolName {
		return fmt.Errorf("peer negotiated protocol %q, expected %q", state.NegotiatedProtocol, protocolName)
	}
	s.peer, err = credentials.ParseIdentity(state.PeerCertificates[0])
	return err
}

// Read decrypts a record directly into destination if it fits with a byte to spare. After an error, the caller aborts.
func (s *secureSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		record, err := s.peekRecord()
		if err != nil {
			return 0, err
		}
		data, isInDestination, err := s.receiving.OpenRecord(destination, record)
		if isInDestination || err != nil {
			s.raw.input.discardBytes(len(record))
			return len(data), err
		}
		s.unread, s.openedRecordSize = data, len(record)
	}
	count := copy(destination, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.unread = nil
		s.raw.input.discardBytes(s.openedRecordSize)
	}
	return count, nil
}

func (s *secureSocket) peekRecord() ([]byte, error) {
	recordHeader, err := s.raw.peekInput(tlsrecord.HeaderSize)
	if err != nil {
		return nil, err
	}
	size, err := tlsrecord.ParseRecordSize(recordHeader)
	if err != nil {
		return nil, err
	}
	return s.raw.peekInput(size)
}

// bufferOutput encrypts data into the output buffer, and so never blocks.
func (s *secureSocket) bufferOutput(data []byte, isExclusive bool) {
	s.raw.output.acquireBuffer()
	s.raw.output.data = s.sending.AppendRecords(s.raw.output.data, data, isExclusive)
}

// abort closes the socket without the TLS alert, whose write could block.
func (s *secureSocket) abort() { _ = s.raw.Close() }
