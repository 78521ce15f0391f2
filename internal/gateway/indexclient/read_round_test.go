package indexclient

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

const testGroupID = 2

func TestQuorumCountsOnlyTheLeadersVotersInItsTerm(t *testing.T) {
	response := &wire.LookupResponse{Term: 5, Voters: []uint64{1, 2, 3, 4, 5}}
	second := &wire.ReplicaTerm{GroupId: testGroupID, ReplicaId: 2, Term: 5}
	require.True(t, hasQuorumInTerm(testGroupID, 1, response, []*wire.ReplicaTerm{second, {GroupId: testGroupID, ReplicaId: 3, Term: 5}}))
	for name, third := range map[string]*wire.ReplicaTerm{
		"the same voter again": second,
		"the leader itself":    {GroupId: testGroupID, ReplicaId: 1, Term: 5},
		"a newer term":         {GroupId: testGroupID, ReplicaId: 3, Term: 6},
		"another group":        {GroupId: 9, ReplicaId: 3, Term: 5},
		"another generation":   {GroupId: testGroupID, ReplicaId: 1<<32 | 3, Term: 5},
	} {
		require.False(t, hasQuorumInTerm(testGroupID, 1, response, []*wire.ReplicaTerm{second, third}), name)
	}
}

func TestRoundAsksNoSlowVoterWhileOthersFormAQuorum(t *testing.T) {
	cluster := fakecluster.Start(t, func(*fakecluster.Cluster) {})
	client, now := Start(cluster.Base, promauto.With(nil)), time.Now()
	batch := &lookupBatch{groupID: fakecluster.GroupID, leader: cluster.Base.Router.GetLeader(fakecluster.GroupID)}
	selectAfterCalls := func(second, third time.Duration, confirmers ...uint32) []uint32 {
		for range 10 * meanCallCount {
			client.termLatencies.recordCall(2, second, now)
			client.termLatencies.recordCall(3, third, now)
		}
		confirmers, ok := (&readRound{client: client}).selectConfirmers(cluster.Base.Maps.Get(), batch, confirmers)
		require.True(t, ok)
		return confirmers
	}
	const fast, slow = time.Millisecond, 40 * time.Millisecond
	require.Equal(t, []uint32{3}, selectAfterCalls(slow, fast))
	require.Equal(t, []uint32{2, 3}, selectAfterCalls(slow, fast, 2), "another group needs the slow voter")
	require.Equal(t, []uint32{2}, selectAfterCalls(slow, slow), "all voters are slow")
	require.Equal(t, []uint32{2}, selectAfterCalls(2*fast, fast), "the voter has recovered")
}

func TestUnpacedGatewayKeepsTheGrantedInterval(t *testing.T) {
	const lookupCount, interval = 20, 16 * time.Millisecond
	cluster := fakecluster.Start(t, func(c *fakecluster.Cluster) {
		c.RoundIntervalMs = uint32(interval.Milliseconds())
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
	})
	client, task, startedAt := Start(cluster.Base, promauto.With(nil)), cluster.Base.Loop.AdoptGoroutine(), time.Now()
	for range lookupCount {
		_, err := client.LookUp(task, &Lookup{IndexKey: []byte("key")}, time.Now().Add(time.Minute))
		require.NoError(t, err)
	}
	require.Greater(t, time.Since(startedAt), (lookupCount-2)*interval)
}

func TestSpareVoterConfirmsTheTermInPlaceOfASilentOne(t *testing.T) {
	// On a busy machine, termTimeout may pass first. Without a hedge, it always does.
	for range 20 {
		usesBarrier := false
		cluster := fakecluster.Start(t, func(c *fakecluster.Cluster) {
			c.SilentNodes = map[uint32]bool{2: true}
			c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
				usesBarrier = usesBarrier || !request.CallerConfirmsTerm
				return fakecluster.NewHead(1, "value"), nil
			}
		})
		client := Start(cluster.Base, promauto.With(nil))
		for _, nodeID := range fakecluster.ControlIDs { // A dial would count as the leader's latency.
			_, _ = wire.GetGroupTime.Call(t.Context(), cluster.Base.Client, cluster.Base.Maps.Get().GetTarget(nodeID), &wire.GetGroupTimeRequest{})
		}
		_, err := client.LookUp(cluster.Base.Loop.AdoptGoroutine(), &Lookup{IndexKey: []byte("key")}, time.Now().Add(time.Minute))
		require.NoError(t, err)
		var isHedged bool
		cluster.RunLocked(func() { isHedged = !usesBarrier })
		if isHedged {
			return
		}
	}
	t.Fatal("every lookup waited for the silent voter, and then used a read barrier")
}
