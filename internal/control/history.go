package control

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	verificationTimeout    = 500 * time.Millisecond
	verificationRetryDelay = 50 * time.Millisecond
)

// verifyHistory sets isHistoryVerified once storage nodes have confirmed a map that this process is registered in. The
// word of a verified peer suffices too, so that a node can restart while the root group has no majority. After a restore
// or a repeated initialization of all control nodes there is no such peer. See journal/control-history.md.
// It also waits for the witnesses, which alone know of the writes since the last fence.
func (n *controlNode) verifyHistory(ctx context.Context) {
	for ctx.Err() == nil {
		current := n.Maps.Get()
		if current.IsTrusted() && current.Nodes[n.Identity.NodeID].GetIncarnation() == n.Incarnation || n.followVerifiedPeer(ctx, current) {
			for n.awaitsWitnesses() {
				if !pace.Sleep(ctx, verificationRetryDelay) {
					return
				}
			}
			n.isHistoryVerified.Store(true)
			return
		}
		pace.Sleep(ctx, verificationRetryDelay)
	}
}

// followVerifiedPeer reports whether a random control node is verified, and this node's map is now at least as new as its.
func (n *controlNode) followVerifiedPeer(ctx context.Context, current *clustermap.Map) bool {
	var peers []rpc.Target
	for nodeID, member := range current.Nodes {
		if member.Role == wire.Role_ROLE_CONTROL && member.State != wire.NodeState_NODE_STATE_REMOVED && nodeID != n.Identity.NodeID {
			peers = append(peers, current.GetTarget(nodeID))
		}
	}
	if len(peers) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	response, err := n.Router.FetchMap(ctx, peers[rand.IntN(len(peers))], 0)
	return err == nil && response.IsHistoryVerified
}
