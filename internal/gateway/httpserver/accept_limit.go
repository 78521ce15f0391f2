package httpserver

import (
	"bytes"
	"hash/maphash"

	"github.com/corvane/certkv/internal/platform/socket"
)

// OverloadReporter is a Handler that can have the server defer new connections.
type OverloadReporter interface {
	// GetAcceptRate returns the new connections per second and core, or 0 without a limit.
	GetAcceptRate() int
}

// Beyond maxWaitingHandshakes, the server reads handshakeAcceptRate new connections per second and core.
const maxWaitingHandshakes, handshakeAcceptRate = 64, 200

var tokenSeed = maphash.MakeSeed()

func (s *Server) newAcceptor() *socket.LimitedAcceptor {
	return socket.NewLimitedAcceptor(s.listener, socket.AcceptLimit{
		GetRate:     func() int { return s.getAcceptRate(s.poller.CountWaitingHandshakes()) },
		CountSpare:  func() int { return s.poller.CountSpareConnections(maxConnections) },
		Classify:    classifyRequest,
		MayThrottle: s.isSecure,
	})
}

// getAcceptRate also defers connections while handshakes wait. Otherwise the acceptor falls behind the kernel's queue,
// and every handshake is with a client that has timed out there.
func (s *Server) getAcceptRate(waitingHandshakeCount int) int {
	if s.isDraining.Load() {
		return 0
	}
	if waitingHandshakeCount > maxWaitingHandshakes {
		return handshakeAcceptRate
	}
	if reporter, canReport := s.handler.(OverloadReporter); canReport {
		return reporter.GetAcceptRate()
	}
	return 0
}

// classifyRequest gives each bearer token a class, and the requests without one, such as health checks, another.
// All TLS connections share a class. The result only orders connections, so the token is not checked.
func classifyRequest(prefix []byte) uint64 {
	if !bytes.Contains(prefix, []byte(" HTTP/1.")) {
		return 0
	}
	_, rest, _ := bytes.Cut(prefix, []byte(": Bearer "))
	token, _, _ := bytes.Cut(rest, []byte("\r\n"))
	return maphash.Bytes(tokenSeed, token)
}
