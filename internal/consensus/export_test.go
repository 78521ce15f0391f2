package consensus

import "github.com/corvane/certkv/internal/consensus/protocol"

// WithNode runs action on the protocol state, under the host's lock.
func (r *Replica) WithNode(action func(*protocol.Node)) {
	defer r.host.unlock()
	action(r.lock())
}
