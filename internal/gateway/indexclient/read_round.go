package indexclient

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// After this long, the batches that still need a node's term fall back to the leader's read barrier.
const termTimeout = 100 * time.Millisecond

// readRound makes a set of lookups linearizable in one round trip. Each leader reports the term in which
// it read the heads, and in parallel other control nodes report their terms for all groups at once. If a
// quorum of a group's voters is still in the leader's term after the lookups arrived, no newer leader can
// have committed anything before they arrived. This is the check of Raft's ReadIndex, made by the
// gateway: it uses no clock, and one message per node serves every group.
type readRound struct {
	client  *Client
	batches []*lookupBatch
	// expectedLatency is that of the slowest term that a batch needs.
	expectedLatency time.Duration

	mutex            sync.Mutex
	terms            []*wire.ReplicaTerm
	pendingTermCount int
	unconfirmed      []answeredBatch
	askedIDs         []uint32 // the nodes that have been asked for their terms
	hedgeTimer       *eventloop.Timer
}

type answeredBatch struct {
	*lookupBatch
	response *wire.LookupResponse
}

func (r *readRound) start() {
	c := r.client
	clusterMap := c.Maps.Get()
	var confirmers []uint32
	var confirmable []*lookupBatch
	for _, batch := range r.batches {
		if extended, ok := r.selectConfirmers(clusterMap, batch, confirmers); ok {
			confirmers, confirmable = extended, append(confirmable, batch)
		} else {
			c.sendWithBarrier(batch)
		}
	}
	r.pendingTermCount, r.askedIDs = len(confirmers), slices.Clip(confirmers)
	for _, batch := range confirmable {
		batch.request.CallerConfirmsTerm = true
		startLeaderCall(c.leaders, batch.groupID, batch.leader, wire.Lookup, &batch.request, batch.deadline, func(response *wire.LookupResponse, err error) {
			if err != nil || len(response.Voters) == 0 {
				batch.finish(response, err)
				return
			}
			r.update(func() { r.unconfirmed = append(r.unconfirmed, answeredBatch{batch, response}) })
		})
	}
	// A node's terms follow its lookups, so that they share a packet in both directions.
	for _, nodeID := range confirmers {
		c.requestTerms(clusterMap, nodeID, r.addTerms)
	}
}

// selectConfirmers extends confirmers, the nodes that are asked for their terms, until they and the leader
// are a quorum of the batch's group. It omits the nodes that are much slower than the group's fastest quorum, and
// prefers those that this round contacts anyway.
func (r *readRound) selectConfirmers(clusterMap *clustermap.Map, batch *lookupBatch, confirmers []uint32) ([]uint32, bool) {
	missingCount := len(clusterMap.Groups[batch.groupID].GetReplicaIds()) / 2
	followers := r.client.listFollowers(clusterMap, batch, make([]follower, 0, 8))
	if len(followers) < missingCount {
		return nil, false
	}
	latency := findQuorumLatency(followers, missingCount)
	r.expectedLatency = max(r.expectedLatency, latency)
	var candidates []uint32
	for _, current := range followers {
		switch nodeID := current.nodeID; {
		case current.latency > getLatencyLimit(latency):
			if r.client.termLatencies.takeProbe(nodeID, batch.startedAt) {
				r.client.requestTerms(clusterMap, nodeID, func([]*wire.ReplicaTerm) {})
			}
		case slices.Contains(confirmers, nodeID):
			missingCount--
		case slices.ContainsFunc(r.batches, func(other *lookupBatch) bool { return other.leader.NodeID == nodeID }):
			candidates = slices.Insert(candidates, 0, nodeID)
		default:
			candidates = append(candidates, nodeID)
		}
	}
	return append(confirmers, candidates[:max(missingCount, 0)]...), true
}

// listFollowers appends the replicas that can be expected to confirm the term of the batch's leader.
func (c *Client) listFollowers(clusterMap *clustermap.Map, batch *lookupBatch, followers []follower) []follower {
	for _, replicaID := range clusterMap.Groups[batch.groupID].GetReplicaIds() {
		nodeID := clustermap.GetReplicaNodeID(replicaID)
		if nodeID != batch.leader.NodeID && clusterMap.IsUp(nodeID) && !c.isSlowVoter(clusterMap, nodeID) {
			followers = append(followers, follower{nodeID, c.termLatencies.getLatency(nodeID)})
		}
	}
	return followers
}

// isSlowVoter also probes a slow node, so that it is used again once it answers.
func (c *Client) isSlowVoter(clusterMap *clustermap.Map, nodeID uint32) bool {
	isSlow, shouldProbe := c.health.CheckSlow(nodeID)
	if shouldProbe {
		c.requestTerms(clusterMap, nodeID, func([]*wire.ReplicaTerm) {})
	}
	return isSlow
}

func (c *Client) requestTerms(clusterMap *clustermap.Map, nodeID uint32, done func([]*wire.ReplicaTerm)) {
	sentAt := time.Now()
	wire.GetTerms.Start(c.Router.Client, clusterMap.GetTarget(nodeID), &wire.Empty{}, nil, termTimeout, func(response *wire.GetTermsResponse, err error) {
		now := time.Now()
		c.health.RecordCall(nodeID, len(response.GetReplicas()) > 0 && err == nil, now)
		c.termLatencies.recordCall(nodeID, now.Sub(sentAt), now)
		done(response.GetReplicas())
	})
}

func (r *readRound) addTerms(terms []*wire.ReplicaTerm) {
	r.update(func() {
		r.terms = append(r.terms, terms...)
		r.pendingTermCount--
	})
}

// update applies change and then settles every batch whose outcome it decided.
func (r *readRound) update(change func()) {
	var confirmed, refuted []answeredBatch
	r.mutex.Lock()
	change()
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(batch answeredBatch) bool {
		switch {
		case hasQuorumInTerm(batch.groupID, batch.leader.NodeID, batch.response, r.terms):
			confirmed = append(confirmed, batch)
		case r.pendingTermCount == 0:
			refuted = append(refuted, batch)
		default:
			return false
		}
		return true
	})
	r.updateHedgeTimer()
	r.mutex.Unlock()
	for _, batch := range confirmed {
		batch.finish(batch.response, nil)
	}
	for _, batch := range refuted {
		batch.repeatWithBarrier()
	}
}

// updateHedgeTimer keeps the timer set while a leader has answered and its term is unconfirmed. The delay follows the
// leader's own latency, so that a load that slows all nodes causes no hedges.
func (r *readRound) updateHedgeTimer() {
	switch {
	case len(r.unconfirmed) > 0 && r.hedgeTimer == nil:
		startedAt := r.unconfirmed[0].startedAt
		r.hedgeTimer = r.client.Loop.NewTimer(r.askSpareVoters)
		r.hedgeTimer.Set(startedAt.Add(getLatencyLimit(max(r.expectedLatency, time.Since(startedAt)))))
	case len(r.unconfirmed) == 0 && r.hedgeTimer != nil:
		r.hedgeTimer.Stop()
		r.hedgeTimer = nil
	}
}

// askSpareVoters asks the other voters of the unconfirmed batches. They are asked after the lookups arrived, like the first ones.
func (r *readRound) askSpareVoters() {
	clusterMap := r.client.Maps.Get()
	r.mutex.Lock()
	askedCount := len(r.askedIDs)
	for _, batch := range r.unconfirmed {
		for _, voter := range batch.response.Voters {
			nodeID := clustermap.GetReplicaNodeID(voter)
			if nodeID != batch.leader.NodeID && clusterMap.IsUp(nodeID) && !slices.Contains(r.askedIDs, nodeID) {
				r.askedIDs = append(r.askedIDs, nodeID)
			}
		}
	}
	spareIDs := r.askedIDs[askedCount:]
	r.pendingTermCount, r.hedgeTimer = r.pendingTermCount+len(spareIDs), nil
	r.mutex.Unlock()
	for _, nodeID := range spareIDs {
		r.client.requestTerms(clusterMap, nodeID, r.addTerms)
	}
}

// hasQuorumInTerm reports whether a majority of the voters that the leader named are in its term.
func hasQuorumInTerm(groupID, leaderNodeID uint32, response *wire.LookupResponse, terms []*wire.ReplicaTerm) bool {
	confirmedCount := 0
	for _, voter := range response.Voters {
		confirmsTerm := func(reported *wire.ReplicaTerm) bool {
			return reported.GroupId == groupID && reported.ReplicaId == voter && reported.Term == response.Term
		}
		if clustermap.GetReplicaNodeID(voter) == leaderNodeID || slices.ContainsFunc(terms, confirmsTerm) {
			confirmedCount++
		}
	}
	return confirmedCount > len(response.Voters)/2
}
