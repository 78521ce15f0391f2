package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	testGroupID     = 2
	testIncarnation = 7
)

// testNode is control node 1, whose only group has the other voter 2 and the witnesses 11, 12 and 13. Its log is empty.
type testNode struct {
	*Verifier
	ledger    *Ledger
	isEmpty   atomic.Bool
	responses sync.Map // to wire.ListCommits, by node id
}

func (n *testNode) HasReplica(groupID uint32) bool {
	return groupID == testGroupID && !n.isEmpty.Load()
}
func (*testNode) IsCaughtUp(uint32) bool      { return true }
func (n *testNode) FindLedger(uint32) *Ledger { return n.ledger }

func (*testNode) RecordWitnessUptime(uint32, *wire.WitnessedCommits) {}

func (*testNode) HasCommits(_ uint32, positions ...*wire.CommitPosition) bool {
	return len(positions) == 0
}

func (n *testNode) StartCall(target rpc.Target, _ rpc.Encodable, _ []byte, _ time.Duration, done func(response, attachment []byte, err error)) {
	response, ok := n.responses.Load(target.NodeID)
	if !ok {
		done(nil, nil, errors.New("connection refused"))
		return
	}
	encoded, err := response.(*wire.WitnessedCommits).MarshalVT()
	done(encoded, nil, err)
}

func startNode(t *testing.T, editMap func(*clustermap.Map)) *testNode {
	current := &clustermap.Map{
		Epoch: 10, History: &wire.History{IsConfirmed: true}, Nodes: map[uint32]*wire.Node{},
		Groups:          map[uint32]*wire.Group{testGroupID: {ReplicaIds: []uint64{1<<32 | 1, 2<<32 | 2}}},
		PlacementGroups: []*wire.PlacementGroup{{Members: []uint32{11, 12, 13}}},
	}
	for _, nodeID := range []uint32{1, 2, 11, 12, 13, 14, 15} {
		node := &wire.Node{
			Id: nodeID, Name: fmt.Sprint("node-", nodeID), Domain: fmt.Sprint(nodeID), Role: wire.Role_ROLE_STORAGE,
			State: wire.NodeState_NODE_STATE_UP, Incarnation: testIncarnation,
		}
		if nodeID < 10 {
			node.Role = wire.Role_ROLE_CONTROL
		}
		current.Nodes[nodeID] = node
	}
	editMap(current)
	n, maps := &testNode{ledger: NewLedger()}, clustermap.NewHolder()
	maps.Publish(current)
	n.Verifier = NewVerifier(Options{
		NodeID: 1, Incarnation: testIncarnation, Maps: maps, Client: rpc.NewClientWithTransport(n), Problems: &problem.Set{}, Replicas: n,
		Runtime: pace.SystemRuntime{},
	})
	for _, task := range []func(context.Context){n.VerifyHistory, n.FollowWitnesses} {
		go task(t.Context())
	}
	return n
}

// startNodeWithoutGroup is startNode with a map that lacks the group until addGroup is called.
func startNodeWithoutGroup(t *testing.T) (n *testNode, addGroup func()) {
	var groups map[uint32]*wire.Group
	n = startNode(t, func(current *clustermap.Map) { groups, current.Groups = current.Groups, nil })
	return n, func() {
		next := *n.Maps.Get()
		next.Epoch, next.Groups = next.Epoch+1, groups
		n.Maps.Publish(&next)
	}
}

// setResponse makes nodeID answer with position, which may be nil, and lets a minute pass.
func (n *testNode) setResponse(nodeID uint32, position *wire.CommitPosition) {
	response := &wire.WitnessedCommits{Incarnation: testIncarnation}
	if position != nil {
		response.Positions = map[uint32]*wire.CommitPosition{testGroupID: position}
	}
	n.responses.Store(nodeID, response)
	time.Sleep(time.Minute)
}

func TestNodeWaitsUntilTheSilentWitnessesCannotHoldAPositionAlone(t *testing.T) {
	replaceWitnesses := func(current *clustermap.Map) {
		current.PlacementGroups[0] = &wire.PlacementGroup{Members: []uint32{11, 14, 15}, PreviousMembers: []uint32{12, 13}}
	}
	setState := func(state wire.NodeState) func(*clustermap.Map) {
		return func(current *clustermap.Map) { current.Nodes[13].State = state }
	}
	for name, test := range map[string]struct {
		editMap func(*clustermap.Map)
		// answeringIDs suffice only with the last of them.
		answeringIDs []uint32
	}{
		"all are up":                 {func(*clustermap.Map) {}, []uint32{11, 12}},
		"one is dead":                {setState(wire.NodeState_NODE_STATE_DEAD), []uint32{11, 12}},
		"one is removed":             {setState(wire.NodeState_NODE_STATE_REMOVED), []uint32{11}},
		"two are replaced":           {replaceWitnesses, []uint32{11, 14, 15, 12}},
		"another process of witness": {func(current *clustermap.Map) { current.Nodes[12].Incarnation++ }, []uint32{11, 12, 13}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startNode(t, test.editMap)
				time.Sleep(time.Minute)
				for _, nodeID := range test.answeringIDs {
					require.False(t, n.IsVerified() || n.CanConfirmHistory(), "before node %d answers", nodeID)
					require.Contains(t, fmt.Sprint(n.Problems.ListMessages()), "certkv group skip-witnesses")
					n.setResponse(nodeID, nil)
				}
				require.True(t, n.IsVerified())
				require.Empty(t, n.Problems.ListMessages())
			})
		})
	}
}

func TestVoterPassesOnOnlyACompleteSurveyWithItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, position := startNode(t, func(*clustermap.Map) {}), &wire.CommitPosition{Term: 3, Index: 100}
		n.setResponse(2, nil)
		require.False(t, n.IsVerified(), "the voter lists no group")
		require.Empty(t, n.ListCommits().Positions)
		n.setResponse(2, position)
		require.True(t, n.IsVerified())
		require.True(t, slices.ContainsFunc(n.ledger.ListUnverified(), position.EqualVT))
		require.True(t, position.EqualVT(n.ListCommits().Positions[testGroupID]))
	})
}

func TestSkippedWitnessStillCountsWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, func(*clustermap.Map) {})
		n.SkipWitnesses()
		time.Sleep(time.Minute)
		require.True(t, n.IsVerified())
		n.setResponse(12, &wire.CommitPosition{Term: 3, Index: 100})
		require.Len(t, n.ledger.ListUnverified(), 1)
	})
}

func TestVerifiedNodeServesALaterGroupOnlyWithItsPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, addGroup := startNodeWithoutGroup(t)
		time.Sleep(time.Minute)
		addGroup()
		for _, nodeID := range []uint32{11, 12} {
			require.True(t, n.IsVerified())
			require.False(t, n.IsGroupVerified(testGroupID), "before node %d answers", nodeID)
			n.setResponse(nodeID, nil)
		}
		require.True(t, n.IsGroupVerified(testGroupID))

		n.responses.Clear()
		n.isEmpty.Store(true)
		time.Sleep(time.Minute)
		n.isEmpty.Store(false)
		require.False(t, n.IsGroupVerified(testGroupID), "the group has left and returned")
	})
}

func TestSkipExemptsNoLaterReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, addGroup := startNodeWithoutGroup(t)
		n.SkipWitnesses()
		time.Sleep(time.Minute)
		addGroup()
		time.Sleep(time.Minute)
		require.False(t, n.IsGroupVerified(testGroupID), "the group was added after the skip")

		n.SkipWitnesses()
		require.True(t, n.IsGroupVerified(testGroupID))
		n.isEmpty.Store(true)
		time.Sleep(time.Minute)
		n.isEmpty.Store(false)
		require.False(t, n.IsGroupVerified(testGroupID), "the group has left and returned after the skip")
	})
}

func TestVerifiedNodeReportsAndSkipsTheSilentWitnessesOfALaterGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, addGroup := startNodeWithoutGroup(t)
		time.Sleep(time.Minute)
		addGroup()
		time.Sleep(problemDelay - pollInterval)
		require.Empty(t, n.Problems.ListMessages())
		time.Sleep(time.Minute)
		require.Contains(t, fmt.Sprint(n.Problems.ListMessages()), "[node-11 node-12 node-13], which witness the last writes of groups [2]")
		n.SkipWitnesses()
		time.Sleep(time.Minute)
		require.True(t, n.IsGroupVerified(testGroupID))
		require.Empty(t, n.Problems.ListMessages())
	})
}
