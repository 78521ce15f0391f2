package supervisor

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/consensus"
)

// maxVoterLag is how long a voter on a node that is up may be silent, or lack a committed entry, before it is reported.
const maxVoterLag = 5 * time.Second

// lagTracker has, by replica id, the entry that a leader has expected each voter to store since some time.
type lagTracker map[uint64]expectedEntry

type expectedEntry struct {
	index uint64
	since time.Time
}

// listLaggingNodes returns the nodes of voters that cannot count toward the next commit, although their heartbeats arrive.
func (t lagTracker) listLaggingNodes(current *clustermap.Map, status *consensus.Status, peers []consensus.PeerProgress, now time.Time) (nodeIDs []uint32) {
	for _, peer := range peers {
		nodeID := consensus.GetReplicaNodeID(peer.ReplicaID)
		expected, isTracked := t[peer.ReplicaID]
		switch {
		case !current.IsUp(nodeID) || !slices.Contains(status.Membership.Voters, peer.ReplicaID):
			delete(t, peer.ReplicaID)
		case !isTracked || peer.IsResponsive && peer.MatchIndex >= expected.index:
			t[peer.ReplicaID] = expectedEntry{status.AppliedIndex, now}
		case now.Sub(expected.since) > maxVoterLag:
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}
