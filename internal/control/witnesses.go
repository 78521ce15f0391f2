package control

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// witnessTimeout is how long after its start a node waits for the first report of a gateway that is up in its map.
	witnessTimeout = time.Second
	// catchUpTimeout is how long an index replica that has not caught up can delay the confirmation of the history.
	catchUpTimeout = 3 * time.Second
)

// awaitsGateways reports whether a gateway may still present writes that the node lacked at its start.
func (n *controlNode) awaitsGateways() bool {
	current := n.Maps.Get()
	for nodeID, member := range current.Nodes {
		if n.gateways.countReports(nodeID) == 0 && member.Role == wire.Role_ROLE_GATEWAY && current.IsUp(nodeID) {
			return current.HasFeatureLevel(release.FeatureLevel2) && time.Since(n.servingSince) < witnessTimeout
		}
	}
	return false
}

func (n *controlNode) awaitsWitnesses() bool {
	return n.witnesses.awaitsPositions() || n.awaitsGateways()
}

// canConfirmHistory is false after a restart of all control nodes, while a local index replica shows that they may be
// restored. Storage nodes that acted on the restored root group would contradict the newest disks when those return.
func (n *controlNode) canConfirmHistory() bool {
	mayBeRestored := func(groupID uint32) bool {
		replica := n.host.Replica(groupID)
		return replica != nil && (replica.Status().IsCaughtUp || time.Since(n.servingSince) < catchUpTimeout) && n.index.LacksWitnessedCommit(groupID)
	}
	return n.isHistoryVerified.Load() || !n.awaitsWitnesses() && !slices.ContainsFunc(n.Maps.Get().ListIndexGroups(), mayBeRestored)
}
