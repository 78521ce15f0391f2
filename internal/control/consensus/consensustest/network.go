// Package consensustest runs consensus hosts in one process, for tests.
package consensustest

import (
	"bytes"
	"sync"

	"github.com/corvane/certkv/internal/control/consensus"
)

const inboxCapacity = 4096

// Network connects hosts that run on consensus.SystemRuntime. It delivers frames in order.
type Network struct {
	mutex   sync.Mutex
	inboxes map[uint32]chan packet
	workers sync.WaitGroup
}

type packet struct {
	from  uint32
	frame []byte
}

// NewNetwork returns a network with no hosts.
func NewNetwork() *Network {
	return &Network{inboxes: map[uint32]chan packet{}}
}

// Transport returns the transport for the host on nodeID.
func (n *Network) Transport(nodeID uint32) consensus.Transport { return endpoint{n, nodeID} }

// Attach delivers the frames for nodeID to host, replacing any earlier host of that node. nil drops
// the frames from and to nodeID.
func (n *Network) Attach(nodeID uint32, host *consensus.Host) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.inboxes[nodeID]; previous != nil {
		close(previous)
	}
	if host == nil {
		n.inboxes[nodeID] = nil
		return
	}
	inbox := make(chan packet, inboxCapacity)
	n.inboxes[nodeID] = inbox
	n.workers.Go(func() {
		for p := range inbox {
			if err := host.Deliver(p.from, p.frame); err != nil {
				panic(err) // Every frame on this network was encoded by a host.
			}
		}
	})
}

// Close ends delivery.
func (n *Network) Close() {
	n.mutex.Lock()
	for _, inbox := range n.inboxes {
		if inbox != nil {
			close(inbox)
		}
	}
	clear(n.inboxes)
	n.mutex.Unlock()
	n.workers.Wait()
}

type endpoint struct {
	network *Network
	nodeID  uint32
}

func (e endpoint) SendBulk(to uint32, frame []byte) { e.Send(to, frame) }

func (e endpoint) Send(to uint32, frame []byte) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if inbox, ok := n.inboxes[e.nodeID]; ok && inbox == nil {
		return
	}
	select {
	case n.inboxes[to] <- packet{e.nodeID, bytes.Clone(frame)}:
	default:
	}
}
