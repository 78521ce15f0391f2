package consensus

import (
	"math"
	"math/rand/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

type constantSource struct{}

func (constantSource) Uint64() uint64 { return math.MaxUint64 }

// FixTermOffset makes the replica select the same term in a block as every other replica after this call.
func (r *Replica) FixTermOffset() {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	r.termRandom = *rand.New(constantSource{})
}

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
