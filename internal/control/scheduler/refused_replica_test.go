package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestRefusedVoterIsReplacedOnceTheHistoryIsConfirmed(t *testing.T) {
	const refusingNodeID = 3
	for _, shape := range []clusterShape{{3, 3, 6, 256}, {5, 5, 6, 256}, {6, 6, 6, 256}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			s := newSimulation(t, shape)
			s.state.Map.History = &wire.History{Branches: []*wire.Branch{{Id: 1, StartEpoch: 1}}, Mismatch: &wire.HistoryMismatch{Epoch: 1 << 20}}
			groups, node := s.state.Map.Groups, s.getNode(refusingNodeID)
			node.refusedReplicaIDs = map[uint32]uint64{}
			for groupID, group := range groups {
				if replicaID := root.FindReplica(group.Voters, refusingNodeID); replicaID != 0 {
					node.refusedReplicaIDs[groupID] = replicaID
				}
			}
			require.NotEmpty(t, node.refusedReplicaIDs)
			s.sendHeartbeat(node)
			require.Empty(t, s.scheduler.planGroups(s.now))

			s.state.Map.History = &wire.History{Branches: s.state.Map.History.Branches, IsConfirmed: true}
			s.runFor(2 * time.Minute)
			s.requireHealthyGroups()
			for groupID, replicaID := range node.refusedReplicaIDs {
				require.NotContains(t, s.state.Map.Groups[groupID].Voters, replicaID)
				require.Len(t, s.state.Map.Groups[groupID].Voters, len(groups[groupID].Voters))
			}
			require.Empty(t, s.scheduler.planGroups(s.now), "the report of a former replica id changes the voters again")
		})
	}
}
