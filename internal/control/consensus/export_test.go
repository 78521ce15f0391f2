package consensus

import "github.com/corvane/certkv/internal/control/consensus/protocol"

// WithNode runs action on the protocol state, under the host's lock.
func (r *Replica) WithNode(action func(*protocol.Node)) {
	defer r.host.unlock()
	action(r.lock())
}

// MarkPeersAsCopies has the effect of a snapshot to each other voter.
func (r *Replica) MarkPeersAsCopies() {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	for _, id := range r.Status().Membership.ListVoters() {
		if id != r.ID() {
			r.scrub.digests.addUnconfirmedCopy(id, 0)
		}
	}
}
