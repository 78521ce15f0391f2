package incarnation

import (
	"fmt"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// A control node at a new address may belong to a started copy of the cluster. It then replaces the original by an
// old disk, which the cluster survives in one domain. So it joins unasked only if no other domain's node has moved since
// its directory was last in use. Nodes that move in turn meet that condition, and at most one domain of a copy does.

// selectVectorBeforeMove returns nil unless the directory has had another address, and has not joined at this one.
func (r *Registry) selectVectorBeforeMove(saved *wire.Greeting) *vector {
	before := newVector(saved.ControlNodesBeforeMove)
	if len(before) == 0 {
		before = newVector(saved.ControlNodes)
	}
	if r.options.IsMoveAllowed || !hasMoved(before[r.self.NodeId], r.self) {
		return nil
	}
	return &before
}

// checkMoves ends the process if claimedNodes shows that a node of another domain has moved too.
func (r *Registry) checkMoves(claimedNodes []*wire.Incarnation) error {
	before := r.beforeMove.Load()
	if before == nil {
		return nil
	}
	for _, claimed := range claimedNodes {
		known := (*before)[claimed.NodeId]
		if hasMoved(known, claimed) && isNewer(claimed, known) && claimed.NodeId != r.self.NodeId && claimed.Domain != r.self.Domain {
			previousAddress := (*before)[r.self.NodeId].Address
			r.end(rpc.Errorf(rpc.CodeConflict, "node %s has a new address, and so has control node %d in another domain (%s), so they may belong "+
				"to a copy of the cluster; start it at %s, or, if it is no copy or cannot reach the original, with --allow-move-to %s",
				r.options.Identity.Name, claimed.NodeId, claimed.Address, previousAddress, r.self.Address))
			// A conflict would end the peer too.
			return fmt.Errorf("node %s has moved from %s without permission, and is stopping", r.options.Identity.Name, previousAddress)
		}
	}
	return nil
}

// completeMove makes the address the directory's own.
func (r *Registry) completeMove() {
	if r.lifetime.Err() != nil || r.beforeMove.Swap(nil) == nil {
		return
	}
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if err := r.writeVector(r.vector.Load()); err != nil {
		r.options.Logger.Warn("the next start may need --allow-move-to", "error", err)
	}
}
