package rpc

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/socket"
)

// A relay forwards the TCP stream of a gateway to a control node. TLS and the greetings remain end to end, so
// neither end trusts the relay, or behaves differently.

// relayKind replaces greetingKind in the first frame of a connection to a relay. The frame's call id is the node id of the
// destination. After the relay's greeting, both ends abandon their TLS session. No method has this id.
const relayKind = 194

// ServeRelays makes the server a relay that dials from sourceIP. getAddress returns "" for a node that is no
// permitted destination. It is called before Serve.
func (s *Server) ServeRelays(sourceIP net.IP, getAddress func(nodeID uint32) string) {
	s.dialDestination = func(nodeID uint32) (net.Conn, error) {
		return socket.Dial(getAddress(nodeID), sourceIP, dialTimeout, stallTimeout)
	}
}

// relayStream copies bytes in both directions until either connection or ctx ends.
func (s *Server) relayStream(ctx context.Context, client *secureSocket, nodeID uint32) error {
	if s.dialDestination == nil || client.peer.Role != credentials.RoleGateway {
		return fmt.Errorf("this node does not relay for role %s", client.peer.Role)
	}
	destination, err := s.dialDestination(nodeID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() {
		_ = destination.Close()
		client.abort()
	})
	s.running.Go(func() {
		defer cancel()
		_, _ = io.Copy(destination, client.raw.Conn) // The gateway notices a failure by itself.
	})
	_, err = io.Copy(client.raw.Conn, destination)
	return err
}

// dialRelay returns a stream to the node nodeID.
func (c *Client) dialRelay(relay Target, nodeID uint32) (net.Conn, error) {
	secure, err := c.connect(relay, Target{}, handshakeTimeout, func(secure *secureSocket) error {
		if err := secure.writeGreeting(header{kind: relayKind, callID: nodeID}, c.admission.BuildGreeting()); err != nil {
			return err
		}
		_, _, err := secure.readGreeting() // A relay that refuses this process closes the connection.
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", relay.Address, err)
	}
	return secure.raw.Conn, nil
}
