package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	protocolPrefix = "certkv/"
	// protocolName is negotiated through ALPN, so another version is refused during the handshake. A change of it
	// rules out a rolling upgrade. certkv/1 is refused because its replicas skip log commands that they do not know.
	protocolName = protocolPrefix + "2"

	alertNoApplicationProtocol = 120
	mismatchLogInterval        = 10 * time.Second
)

var errProtocolMismatch = errors.New("the peer runs a release that does not speak node protocol " + protocolName +
	"; stop every node, then start all of them with the same release (see the upgrade step in CHANGELOG.md)")

// explainHandshakeError replaces the TLS alert of a server that speaks another protocol version.
func explainHandshakeError(peer net.Addr, err error) error {
	// crypto/tls does not export the type of a received alert.
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Err.Error() == tls.AlertError(alertNoApplicationProtocol).Error() {
		return fmt.Errorf("handshake with %s: %w", peer, errProtocolMismatch)
	}
	return err
}

// newMismatchLogger returns a tls.Config.GetConfigForClient that logs clients of another protocol version.
// The handshake itself refuses them.
func newMismatchLogger(logger *slog.Logger) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	limiter := &rate.Sometimes{Interval: mismatchLogInterval}
	isNodeProtocol := func(name string) bool { return strings.HasPrefix(name, protocolPrefix) }
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if offered := hello.SupportedProtos; slices.ContainsFunc(offered, isNodeProtocol) && !slices.Contains(offered, protocolName) {
			limiter.Do(func() {
				logger.Error("refused a connection", "remote_address", hello.Conn.RemoteAddr().String(),
					"peer_protocols", offered, "error", errProtocolMismatch)
			})
		}
		return nil, nil
	}
}
