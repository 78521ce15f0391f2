package witness

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// testRecorder has the witnesses 11, 12 and 13, which answer only when the test says so.
type testRecorder struct {
	*Recorder
	pendingCalls map[uint32]func(response, attachment []byte, err error)
	fireHedge    func() // nil unless the timer is set
	doneCount    int
	lastIndex    uint64
	sentIndexes  map[uint32]uint64 // the last one by node id
	// trailingTimers are the timers of spareRefreshInterval that have not fired.
	trailingTimers []func()
}

// runWithRecorder starts test after an entry that witness 12 has saved last.
func runWithRecorder(t *testing.T, test func(*testing.T, *testRecorder)) {
	synctest.Test(t, func(t *testing.T) {
		current := &clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{}, PlacementGroups: []*wire.PlacementGroup{{Members: []uint32{11, 12, 13}}}}
		for _, nodeID := range current.PlacementGroups[0].Members {
			current.Nodes[nodeID] = &wire.Node{Id: nodeID, State: wire.NodeState_NODE_STATE_UP}
		}
		r, holder := &testRecorder{sentIndexes: map[uint32]uint64{}}, clustermap.NewHolder()
		holder.Publish(current)
		r.Recorder = NewRecorder(Options{
			Maps: holder, Client: rpc.NewClientWithTransport(r), Runtime: pace.SystemRuntime{},
			StartTimer: func(delay time.Duration, run func()) func() {
				if delay == spareRefreshInterval {
					r.trailingTimers = append(r.trailingTimers, run)
					return nil
				}
				r.fireHedge = run
				return func() { r.fireHedge = nil }
			},
		})
		require.Equal(t, []uint32{11, 12, 13}, r.startCommit())
		r.answerCalls(nil, 13, 11, 12)
		require.Equal(t, 1, r.doneCount)
		test(t, r)
	})
}

func (r *testRecorder) StartCall(target rpc.Target, request rpc.Encodable, _ []byte, _ time.Duration, done func(response, attachment []byte, err error)) {
	r.pendingCalls[target.NodeID] = done
	r.sentIndexes[target.NodeID] = request.(*wire.WitnessedCommits).Positions[testGroupID].Index
}

func (r *testRecorder) startCommit() (calledIDs []uint32) {
	r.pendingCalls, r.fireHedge, r.doneCount = map[uint32]func([]byte, []byte, error){}, nil, 0
	r.lastIndex++
	r.RecordCommit(testGroupID, &wire.CommitPosition{Term: 1, Index: r.lastIndex}, func() { r.doneCount++ })
	return slices.Sorted(maps.Keys(r.pendingCalls))
}

func (r *testRecorder) answerCalls(err error, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		r.pendingCalls[nodeID](nil, nil, err)
	}
}

func TestPositionGoesToTheTwoFastestWitnessesAndWaitsForBoth(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, r *testRecorder) {
		require.Equal(t, []uint32{11, 13}, r.startCommit())
		r.answerCalls(nil, 11)
		require.Zero(t, r.doneCount)
		r.answerCalls(nil, 13)
		require.Equal(t, 1, r.doneCount)
		require.Nil(t, r.fireHedge)

		time.Sleep(spareRefreshInterval)
		require.Equal(t, []uint32{11, 12, 13}, r.startCommit())
	})
}

func TestSpareGetsTheLastPositionOfAnIdleGroup(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, r *testRecorder) {
		for range 2 {
			require.Equal(t, []uint32{11, 13}, r.startCommit())
			earlierCalls := r.pendingCalls
			require.Equal(t, []uint32{11, 13}, r.startCommit())
			r.answerCalls(nil, 11, 13)
			r.pendingCalls = earlierCalls // The earlier position reaches its quorum last.
			r.answerCalls(nil, 11, 13)

			require.Len(t, r.trailingTimers, 1)
			r.trailingTimers[0]()
			r.trailingTimers = nil
			require.Equal(t, r.lastIndex, r.sentIndexes[12])
		}
	})
}

func TestSpareReplacesASlowWitness(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, r *testRecorder) {
		r.startCommit()
		r.answerCalls(nil, 11)
		r.fireHedge()
		require.Zero(t, r.doneCount)
		r.answerCalls(nil, 12, 13)
		require.Equal(t, 1, r.doneCount)
		require.Equal(t, []uint32{11, 12}, r.startCommit())
	})
}

func TestFailedWitnessesDoNotEndTheWaitForTheSpare(t *testing.T) {
	for _, failedIDs := range [][]uint32{{11}, {11, 13}} {
		runWithRecorder(t, func(t *testing.T, r *testRecorder) {
			r.startCommit()
			r.answerCalls(errors.New("connection refused"), failedIDs...)
			if len(failedIDs) == 1 {
				r.answerCalls(nil, 13)
			}
			require.Zero(t, r.doneCount)
			r.answerCalls(nil, 12)
			require.Equal(t, 1, r.doneCount)
			require.Equal(t, []uint32{11, 12, 13}, r.startCommit())
		})
	}
}
