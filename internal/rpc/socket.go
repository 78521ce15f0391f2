package rpc

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/credentials"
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

var (
	writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBufferSize) }}
	readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, socketBufferSize) }}
)

// bufferedSocket sits below TLS, which would otherwise make a system call for every 16 KiB record.
// It holds buffers only during a transfer, so that an idle connection is small.
type bufferedSocket struct {
	net.Conn

	writeMutex sync.Mutex // TLS writes alerts from its reader
	writer     *bufio.Writer

	reader      *bufio.Reader
	isStreaming bool // the last read filled its buffer, so more is probably waiting
	// beforeReceive, if set, precedes each read from the kernel.
	beforeReceive func() error
}

// startBatch buffers writes until finishBatch.
func (s *bufferedSocket) startBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writer = writerPool.Get().(*bufio.Writer)
	s.writer.Reset(s.Conn)
}

func (s *bufferedSocket) finishBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.writer.Flush()
	writerPool.Put(s.writer)
	s.writer = nil
	return err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if s.reader == nil {
		if s.beforeReceive != nil {
			if err := s.beforeReceive(); err != nil {
				return 0, err
			}
		}
		if !s.isStreaming {
			count, err := s.Conn.Read(destination)
			s.isStreaming = count == len(destination)
			return count, err
		}
		s.reader = readerPool.Get().(*bufio.Reader)
		s.reader.Reset(s.Conn)
		if _, err := s.reader.Peek(1); err != nil {
			return 0, err
		}
		s.isStreaming = s.reader.Buffered() >= 16<<10
	}
	count, err := s.reader.Read(destination)
	if s.reader.Buffered() == 0 {
		readerPool.Put(s.reader)
		s.reader = nil
	}
	return count, err
}
