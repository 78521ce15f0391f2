package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func TestOnlyVotersThatAreUpAndStayBehindOrSilentAreLagging(t *testing.T) {
	current := &clustermap.Map{Nodes: map[uint32]*wire.Node{}, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}
	for nodeID := range uint32(6) {
		current.Nodes[nodeID] = &wire.Node{State: wire.NodeState_NODE_STATE_UP}
	}
	current.Nodes[4].State = wire.NodeState_NODE_STATE_SUSPECT
	tracker, now, status := lagTracker{}, time.Now(), &consensus.Status{Membership: consensus.Membership{Voters: []uint64{1, 2, 3, 4}}}
	observeFor := func(duration time.Duration, hasRecovered bool) (nodeIDs []uint32) {
		for range duration / Interval {
			now, status.AppliedIndex = now.Add(Interval), status.AppliedIndex+100
			peers := []consensus.PeerProgress{
				{ReplicaID: 1, MatchIndex: status.AppliedIndex - 100, IsResponsive: true},
				{ReplicaID: 2, MatchIndex: 1, IsResponsive: true},
				{ReplicaID: 3, MatchIndex: status.AppliedIndex, IsResponsive: hasRecovered},
				{ReplicaID: 4},
				{ReplicaID: 5},
			}
			if hasRecovered {
				peers[1].MatchIndex = status.AppliedIndex
			}
			nodeIDs = tracker.listLaggingNodes(current, status, peers, now)
		}
		return nodeIDs
	}
	require.Empty(t, observeFor(maxVoterLag, false))
	require.Equal(t, []uint32{2, 3}, observeFor(maxVoterLag, false))
	require.Empty(t, observeFor(Interval, true))
}
