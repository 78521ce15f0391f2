package reconcile

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// A fetch may take minFetchTimeout plus the time for the source's in-flight bytes at minSourceRate.
	minFetchTimeout = 2 * time.Second
	minSourceRate   = 4 << 20
	// That time doubles with each fetch that a live source has not answered in it, in case its disk is slower still.
	maxFetchDoublings = 4
	// A source that failed counts as unhealthy for this long.
	sourcePenalty = 10 * time.Second
)

// sourcePolicy selects the nodes that a pull may ask.
type sourcePolicy int

const (
	// healthySources excludes nodes that miss heartbeats or have failed recently.
	healthySources sourcePolicy = iota
	// allSources also asks those, last. It precedes every report of a missing body.
	allSources
)

// listPeers returns the other members and previous members for hash, without the removed and the excluded ones.
func (r *Reconciler) listPeers(current *clustermap.Map, hash body.Hash, excluded []uint32) []uint32 {
	group := current.FindPlacementGroup(hash)
	return slices.DeleteFunc(slices.Concat(group.GetMembers(), group.GetPreviousMembers()), func(nodeID uint32) bool {
		return nodeID == r.config.NodeID || slices.Contains(excluded, nodeID) || current.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_REMOVED
	})
}

// listSources returns the peers to choose from: the healthy ones if any is left.
func (r *Reconciler) listSources(hash body.Hash, policy sourcePolicy, excluded []uint32) []uint32 {
	current, now := r.config.GetMap(), r.config.Runtime.Now()
	var healthy, unhealthy []uint32
	for _, nodeID := range r.listPeers(current, hash, excluded) {
		if current.IsUp(nodeID) && !r.sources.isPenalized(nodeID, now) {
			healthy = append(healthy, nodeID)
		} else {
			unhealthy = append(unhealthy, nodeID)
		}
	}
	if len(healthy) > 0 || policy == healthySources {
		return healthy
	}
	return unhealthy
}

// sourceHealth sends each fetch to the source with the fewest bytes in flight, so a slow source gets few.
type sourceHealth struct {
	mutex      sync.Mutex
	states     map[uint32]sourceState // bounded by the nodes of the map
	fetchCount uint64
}

type sourceState struct {
	inflightBytes int
	lastFetch     uint64 // fetchCount at its last fetch
	penaltyEnd    time.Time
	doublingCount int
}

func (h *sourceHealth) isPenalized(nodeID uint32, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Before(h.states[nodeID].penaltyEnd)
}

func (h *sourceHealth) startFetch(current *clustermap.Map, candidates []uint32, byteCount int) (nodeID uint32, timeout time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	nodeID = slices.MinFunc(candidates, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(h.states[a].inflightBytes, h.states[b].inflightBytes), cmp.Compare(h.states[a].lastFetch, h.states[b].lastFetch))
	})
	if h.states == nil {
		h.states = map[uint32]sourceState{}
	}
	h.fetchCount++
	state := h.states[nodeID]
	state.inflightBytes, state.lastFetch = state.inflightBytes+byteCount, h.fetchCount
	if !current.IsUp(nodeID) {
		state.doublingCount = 0
	}
	h.states[nodeID] = state
	return nodeID, (minFetchTimeout + time.Duration(state.inflightBytes)*time.Second/minSourceRate) << state.doublingCount
}

// adaptTimeout follows a fetch that took elapsed of its timeout.
func (h *sourceHealth) adaptTimeout(nodeID uint32, elapsed, timeout time.Duration, hasBodies bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.states[nodeID]
	if !hasBodies && elapsed >= timeout {
		state.doublingCount = min(state.doublingCount+1, maxFetchDoublings)
	} else if hasBodies && elapsed < timeout/4 {
		state.doublingCount = max(state.doublingCount-1, 0)
	}
	h.states[nodeID] = state
}

func (h *sourceHealth) finishFetch(nodeID uint32, byteCount int, now time.Time, hasSucceeded bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.states[nodeID]
	state.inflightBytes, state.penaltyEnd = state.inflightBytes-byteCount, time.Time{}
	if !hasSucceeded {
		state.penaltyEnd = now.Add(sourcePenalty)
	}
	h.states[nodeID] = state
}
