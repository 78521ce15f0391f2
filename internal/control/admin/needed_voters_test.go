package admin

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestVoterIsNeededOnlyIfARestartWouldWaitAndASuccessorExists(t *testing.T) {
	const successorID, up, suspect = 6, wire.NodeState_NODE_STATE_UP, wire.NodeState_NODE_STATE_SUSPECT
	three, five := &wire.Group{Voters: []uint64{1, 2, 3}}, &wire.Group{Voters: []uint64{1, 2, 3, 4, 5}}
	changing := &wire.Group{Phase: wire.GroupPhase_GROUP_PHASE_CHANGING, StableVoters: three.Voters, Voters: []uint64{2, 3, successorID}}
	for name, test := range map[string]struct {
		group                       *wire.Group
		secondState, successorState wire.NodeState
		isNeeded                    bool
	}{
		"3 voters":                      {three, up, up, true},
		"3 voters without a successor":  {three, up, suspect, false},
		"a joining successor is paused": {changing, up, suspect, true},
		"5 voters":                      {five, up, up, false},
		"5 voters with another down":    {five, suspect, up, true},
	} {
		current := &clustermap.Map{Nodes: map[uint32]*wire.Node{}}
		for _, replicaID := range append([]uint64{1, successorID}, test.group.Voters...) {
			id := uint32(replicaID)
			current.Nodes[id] = &wire.Node{Id: id, Role: wire.Role_ROLE_CONTROL, Domain: fmt.Sprint(id % 5), State: up}
		}
		current.Nodes[2].State, current.Nodes[successorID].State = test.secondState, test.successorState
		require.Equal(t, test.isNeeded, needsVoterUntilReplaced(current, test.group, current.Nodes[1]), name)
	}
}

func TestRemovalAppliesAfterAnEarlierAttemptHasDrained(t *testing.T) {
	c := newLocalCluster(t)
	current := c.state.Map
	current.Nodes, current.Groups = map[uint32]*wire.Node{}, map[uint32]*wire.Group{clustermap.RootGroupID: {Voters: []uint64{1, 2, 3}}}
	for id := uint32(1); id <= 4; id++ {
		current.Nodes[id] = &wire.Node{Id: id, Role: wire.Role_ROLE_CONTROL, Domain: fmt.Sprint(id), State: wire.NodeState_NODE_STATE_UP}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	newAttempt := func() *call {
		return &call{Request: new(http.Request).WithContext(ctx), state: c.state, leader: c, seed: make([]byte, seedSize)}
	}
	require.ErrorContains(t, newAttempt().replaceNeededVoter(current.Nodes[1]), "is being drained")
	require.True(t, c.state.Map.Nodes[1].IsDraining)

	c.state.Map.Groups[clustermap.RootGroupID].Voters = []uint64{2, 3, 4}
	second := newAttempt()
	require.NoError(t, second.replaceNeededVoter(current.Nodes[1]))
	require.NoError(t, second.propose(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: 1}}}))
	require.Equal(t, wire.NodeState_NODE_STATE_REMOVED, c.state.Map.Nodes[1].State)
}
