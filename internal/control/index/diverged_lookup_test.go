package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

// newDivergedPair returns two nodes that have applied the same writes. The second one answers as a follower of the first.
func newDivergedPair(t *testing.T) (leader, peer *harness) {
	leader, peer = newHarness(t), newHarness(t)
	for _, h := range []*harness{leader, peer} {
		h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2} })
		h.putKeys("equal", "other", "damaged on leader", "damaged on peer", "missing on leader", "missing on peer")
		h.requireStatus(committed, firstGroup, h.newExpiringPut("expiring", time.Hour))
		h.replicas[firstGroup].hasDiverged = true
	}
	peer.setLeading(false)
	leader.service.options.FetchPeerHeads = func(request *wire.LookupRequest, done func(*wire.LookupResponse, error)) {
		call := startCall(peer, peer.service.ReadStoredHeads, request)
		err := call.waitForError()
		done(call.response, err)
	}
	return leader, peer
}

func TestDivergedLeaderAnswersOnlyWithHeadsThatAPeerConfirms(t *testing.T) {
	leader, peer := newDivergedPair(t)
	expectedHead, wrongHead := readStoredHead(t, leader.replicas[firstGroup].machine, "equal"), readStoredHead(t, leader.replicas[firstGroup].machine, "other")
	leader.overwriteLeaderHead("damaged on leader", wrongHead)
	leader.overwriteLeaderHead("missing on leader", nil)
	peer.overwriteLeaderHead("damaged on peer", wrongHead)
	peer.overwriteLeaderHead("missing on peer", nil)
	request := &wire.LookupRequest{GroupId: firstGroup, CallerConfirmsTerm: true}
	for _, name := range []string{"equal", "absent", "damaged on leader", "damaged on peer", "missing on leader", "missing on peer", "expiring"} {
		request.Keys = append(request.Keys, makeKey(name))
	}
	barrierCount := peer.replicas[firstGroup].barrierCount

	response := call(leader, leader.service.Lookup, request)
	require.Equal(t, [][]byte{expectedHead, nil, nil, nil, nil, nil, nil}, response.Heads)
	require.Equal(t, []uint32{2, 3, 4, 5, 6}, response.UnownedIndexes)
	require.Equal(t, response.UnownedIndexes, response.DivergedIndexes)
	require.Zero(t, response.ElapsedMs, "a gateway would derive deadlines from the clock of a diverged replica")
	require.Greater(t, peer.replicas[firstGroup].barrierCount, barrierCount)
	require.ErrorContains(t, leader.startCommit(firstGroup, leader.newDelete("equal")).waitForError(), "no second voter")
}

func TestDivergedLeaderRefusesAKeyThatOneReplicaDoesNotOwn(t *testing.T) {
	for _, isOwnedByLeader := range []bool{false, true} {
		leader, peer := newDivergedPair(t)
		if isOwnedByLeader {
			peer.service.replaceGroup(firstGroup, peer.service.getGroup(secondGroup))
		} else {
			leader.replicas[secondGroup].hasDiverged = true
			leader.service.replaceGroup(firstGroup, leader.service.getGroup(secondGroup))
		}
		require.Equal(t, []uint32{0}, leader.startLookup(firstGroup, "absent").waitForResponse().UnownedIndexes)
	}
}

func TestDivergedLookupNeedsTwoIndependentReplicas(t *testing.T) {
	for name, change := range map[string]func(*testReplica){
		"unconfirmed copy":       func(r *testReplica) { r.independenceErr = consensus.ErrUnavailable },
		"store of release 0.1.0": func(r *testReplica) { r.hasUnrecordedCopies = true },
	} {
		for changedIndex := range 2 {
			leader, peer := newDivergedPair(t)
			change([]*harness{leader, peer}[changedIndex].replicas[firstGroup])
			require.Error(t, leader.startLookup(firstGroup, "equal").waitForError(), "%s, changed_index=%d", name, changedIndex)
		}
	}
}

func TestDivergedLookupKeepsTheOtherRefusals(t *testing.T) {
	for name, change := range map[string]func(*harness){
		"follower": func(h *harness) { h.setLeading(false) },
		"deposed during the read": func(h *harness) {
			fetch := h.service.options.FetchPeerHeads
			h.service.options.FetchPeerHeads = func(request *wire.LookupRequest, done func(*wire.LookupResponse, error)) {
				h.replicas[firstGroup].status.IsServingLeader = false
				fetch(request, done)
			}
		},
		"unverified history": func(h *harness) { h.service.options.IsHistoryVerified = func(uint32) bool { return false } },
		"rollback": func(h *harness) {
			h.service.RecordWitnessedCommit(firstGroup, &wire.CommitPosition{Term: 9, Index: 1 << 20})
		},
	} {
		leader, _ := newDivergedPair(t)
		change(leader)
		require.Error(t, leader.startLookup(firstGroup, "equal").waitForError(), name)
	}
}
