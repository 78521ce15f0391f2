package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

const termTimeout = 100 * time.Millisecond

// routeRead returns the group of key. It sometimes presumes any node that believes it leads that group,
// because among many gateways some would still call a deposed leader.
func (g *gatewayProcess) routeRead(key []byte) (groupID uint32) {
	groupID = g.maps.Get().FindIndexGroup(key)
	if n := g.findLeader(groupID); n != nil && g.drawChance(0.3) {
		g.leaders[groupID] = n.id
	}
	return groupID
}

// executeGet returns the key's head, which is nil for an absent key, and whether the lookup succeeded.
func (g *gatewayProcess) executeGet(key []byte, isTermConfirmed bool) (head *wire.Head, ok bool) {
	callTime := g.getElapsed()
	var response *wire.LookupResponse
	var hasLaggingLeader bool
	ok = g.retryUntil(g.Now().Add(requestTimeout), func() bool {
		request := &wire.LookupRequest{GroupId: g.routeRead(key), Keys: [][]byte{key}}
		hasLaggingLeader = g.hasLaggingLeader(request.GroupId)
		response = nil
		if isTermConfirmed {
			response = g.lookUpWithTerms(request)
		}
		if response == nil {
			request.CallerConfirmsTerm = false
			response, _ = lookupMethod.tryLeader(g.process, request.GroupId, request, attemptTimeout)
		}
		return response != nil && len(response.UnownedIndexes) == 0
	})
	if !ok {
		return nil, false
	}
	return g.recordRead(kindGet, key, response.Heads[0], callTime, hasLaggingLeader && len(response.Voters) > 0), true
}

// lookUpWithTerms asks the leader for the head and, in parallel, other replicas for their terms. It
// returns nil unless a quorum of the leader's voters is in the leader's term.
func (g *gatewayProcess) lookUpWithTerms(request *wire.LookupRequest) *wire.LookupResponse {
	leaderID, nodeIDs := g.getLeader(request.GroupId), g.listReplicaNodes(request.GroupId)
	var terms []*wire.ReplicaTerm
	var answered signal
	pendingCount := len(nodeIDs)
	for _, nodeID := range nodeIDs {
		getTermsMethod.start(g.process, nodeID, &wire.Empty{}, termTimeout, func(response *wire.GetTermsResponse, _ error) {
			terms, pendingCount = append(terms, response.GetReplicas()...), pendingCount-1
			answered.notify()
		})
	}
	request.CallerConfirmsTerm = true
	response, err := lookupMethod.tryLeader(g.process, request.GroupId, request, attemptTimeout)
	if err != nil || len(response.Voters) == 0 {
		return response
	}
	isConfirmed := func() bool { return hasQuorumInTerm(request.GroupId, leaderID, response, terms) }
	g.waitUntil(&answered, termTimeout, func() bool { return isConfirmed() || pendingCount == 0 })
	if !isConfirmed() {
		g.recordEvent("term not confirmed")
		return nil
	}
	return response
}

func hasQuorumInTerm(groupID, leaderID uint32, response *wire.LookupResponse, terms []*wire.ReplicaTerm) bool {
	confirmedCount := 0
	for _, voter := range response.Voters {
		if clustermap.GetReplicaNodeID(voter) == leaderID || slices.ContainsFunc(terms, func(reported *wire.ReplicaTerm) bool {
			return reported.GroupId == groupID && reported.ReplicaId == voter && reported.Term == response.Term
		}) {
			confirmedCount++
		}
	}
	return confirmedCount > len(response.Voters)/2
}

// executeScan lists the keys from start on, in small pages, and reports whether it reached the end.
func (g *gatewayProcess) executeScan(start []byte) bool {
	end := append(slices.Clone(g.history.keys[len(g.history.keys)-1]), 0)
	for bytes.Compare(start, end) < 0 {
		callTime := g.getElapsed()
		var response *wire.ListKeysResponse
		if !g.retryUntil(g.Now().Add(requestTimeout), func() bool {
			request := &wire.ListKeysRequest{GroupId: g.routeRead(start), Start: start, End: end, Limit: 1 + g.random.Uint32N(6)}
			response, _ = listKeysMethod.tryLeader(g.process, request.GroupId, request, attemptTimeout)
			return bytes.Compare(response.GetNextStart(), start) > 0
		}) {
			return false
		}
		g.recordPage(start, response, callTime)
		start = response.NextStart
	}
	return true
}

// recordPage records a read of every key that the page covers, whether or not the page contains it.
func (g *gatewayProcess) recordPage(start []byte, page *wire.ListKeysResponse, callTime time.Duration) {
	matchedCount := 0
	for _, key := range g.history.keys {
		if bytes.Compare(key, start) < 0 || bytes.Compare(key, page.NextStart) >= 0 {
			continue
		}
		var encodedHead []byte
		if matchedCount < len(page.Keys) && bytes.Equal(page.Keys[matchedCount], key) {
			encodedHead = page.Heads[matchedCount]
			matchedCount++
		}
		g.recordRead(kindList, key, encodedHead, callTime, false)
	}
	if matchedCount != len(page.Keys) {
		g.reportViolation(CompleteScans, "page [%q, %q) has keys %q, expected distinct ascending keys inside it", start, page.NextStart, page.Keys)
	}
}
