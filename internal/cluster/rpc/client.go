package rpc

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	dialTimeout = 1500 * time.Millisecond
	// A server may probe during a handshake, so this is well below handshakeTimeout.
	probeTimeout = time.Second
)

// Target names a peer.
type Target struct {
	Address string
	// NodeID must match the peer's certificate. 0 accepts any control node.
	NodeID uint32
}

type connectionKey struct {
	Target
	lane Lane
}

// Client keeps one connection per peer and lane, and dials on demand.
type Client struct {
	// GetControlAddress, if set before the first call, returns the address of a control node's newest process, or "".
	GetControlAddress func(nodeID uint32) string

	loop      *eventloop.Loop
	sourceIP  net.IP
	tlsConfig *tls.Config
	admission Admission
	transport Transport // nil outside a simulation

	mutex       sync.RWMutex
	connections map[connectionKey]*clientConnection
	isClosed    bool
	// relays has an entry, which may be zero, for each node whose relay is being selected or maintained.
	relays              map[uint32]Target
	startRelaySelection func(target Target, hasDialFailed bool) // nil before EnableRelays

	// controlAddresses maps a control node's id to the address at which it last completed a handshake.
	controlAddresses sync.Map
}

// NewClient returns a client that dials from sourceIP, unless that is nil. A nil admission selects AdmitAll.
func NewClient(loop *eventloop.Loop, node *credentials.Node, sourceIP net.IP, admission Admission) *Client {
	if admission == nil {
		admission = &AdmitAll{}
	}
	return &Client{
		loop: loop, sourceIP: sourceIP, tlsConfig: newTLSConfig(node), admission: admission,
		connections: map[connectionKey]*clientConnection{}, relays: map[uint32]Target{},
	}
}

// Close fails the calls in progress and all later ones.
func (c *Client) Close() {
	c.mutex.Lock()
	connections := c.connections
	c.connections, c.isClosed = nil, true
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.fail(net.ErrClosed)
	}
}

// HasUnreadInput reports whether responses from target have arrived on lane, and wait for this process to read them.
func (c *Client) HasUnreadInput(target Target, lane Lane) bool {
	if c.transport != nil {
		return false
	}
	connection := c.getConnection(target, lane)
	connection.mutex.Lock()
	secure := connection.socket
	connection.mutex.Unlock()
	return secure != nil && secure.raw.hasUnreadInput()
}

func (c *Client) getConnection(target Target, lane Lane) *clientConnection {
	key := connectionKey{target, lane}
	c.mutex.RLock()
	connection := c.connections[key]
	c.mutex.RUnlock()
	if connection != nil {
		return connection
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection = c.connections[key]
	if connection != nil {
		return connection
	}
	connection = newClientConnection(c.loop, target, c.admission)
	if c.isClosed {
		connection.fail(net.ErrClosed)
		return connection
	}
	c.connections[key], connection.relay = connection, c.relays[target.NodeID]
	go func() {
		connection.run(c.dial)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.connections, key)
	}()
	return connection
}

// dial falls back to the address of a control node's newest process, and to the one at which it was last seen, such as a
// seed. A new address enters the map through the root group, whose quorum may need the node that has moved.
func (c *Client) dial(target, relay Target) (*secureSocket, error) {
	secure, err := c.dialAddress(target, relay)
	if err == nil || relay != (Target{}) {
		return secure, err
	}
	var addresses []string
	if c.GetControlAddress != nil {
		addresses = append(addresses, c.GetControlAddress(target.NodeID))
	}
	if address, ok := c.controlAddresses.Load(target.NodeID); ok {
		addresses = append(addresses, address.(string))
	}
	for _, address := range slices.Compact(addresses) {
		if address == "" || address == target.Address {
			continue
		}
		secure, fallbackErr := c.dialAddress(Target{Address: address, NodeID: target.NodeID}, Target{})
		if fallbackErr == nil {
			return secure, nil
		}
		err = fmt.Errorf("%w; at %s: %w", err, address, fallbackErr)
	}
	c.recordDialFailure(target)
	return nil, err
}

func (c *Client) dialAddress(target, relay Target) (*secureSocket, error) {
	return c.connect(target, relay, handshakeTimeout, func(secure *secureSocket) error {
		reply, err := secure.greetServer(c.admission.BuildGreeting())
		if err == nil {
			secure.incarnation, err = c.admission.AdmitServer(&secure.peer, reply)
		}
		if err == nil {
			c.recordAddress(&secure.peer, target.Address)
		}
		return err
	})
}

func (c *Client) recordAddress(peer *credentials.Identity, address string) {
	if peer.Role == credentials.RoleControl {
		c.controlAddresses.Store(peer.NodeID, address)
	}
}

// connect calls greet once the peer's certificate has matched target. A zero relay selects a direct dial.
func (c *Client) connect(target, relay Target, timeout time.Duration, greet func(*secureSocket) error) (*secureSocket, error) {
	var connection net.Conn
	var err error
	if relay == (Target{}) {
		connection, err = socket.Dial(target.Address, c.sourceIP, min(timeout, dialTimeout), stallTimeout)
	} else {
		connection, err = c.dialRelay(relay, target.NodeID)
	}
	if err != nil {
		return nil, err
	}
	return completeHandshake(connection, c.tlsConfig, true, timeout, func(secure *secureSocket) error {
		switch peer := secure.peer; {
		case target.NodeID == 0 && peer.Role != credentials.RoleControl:
			return fmt.Errorf("peer %s has role %s, expected control", peer.Name, peer.Role)
		case target.NodeID != 0 && peer.NodeID != target.NodeID:
			c.recordAddress(&peer, target.Address)
			return fmt.Errorf("peer %s has node id %d, expected %d", peer.Name, peer.NodeID, target.NodeID)
		}
		return greet(secure)
	})
}
