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

var tokenSeed = maphash.MakeSeed()

func (s *Server) newAcceptor() *socket.LimitedAcceptor {
	reporter, canReport := s.handler.(OverloadReporter)
	return socket.NewLimitedAcceptor(s.listener, socket.AcceptLimit{
		GetRate: func() int {
			if !canReport || s.isDraining.Load() {
				return 0
			}
			return reporter.GetAcceptRate()
		},
		CountSpare: func() int { return s.poller.CountSpareConnections(maxConnections) },
		Classify:   classifyRequest,
	})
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
