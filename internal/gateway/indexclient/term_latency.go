package indexclient

import (
	"slices"
	"sync"
	"time"
)

const (
	// A node is slow if it takes latencyMargin more than twice as long as the others.
	latencyMargin = 5 * time.Millisecond
	// A call enters its node's mean with a weight of 1/meanCallCount.
	meanCallCount = 8
	// A node that is avoided as slow is asked this often, so that its mean follows its recovery.
	latencyProbeInterval = 100 * time.Millisecond
)

func getLatencyLimit(expected time.Duration) time.Duration { return 2*expected + latencyMargin }

// termLatencies has each control node's mean time to report its terms. It only selects whom a round asks first.
type termLatencies struct {
	mutex sync.Mutex
	nodes map[uint32]termLatency
}

type termLatency struct {
	mean    time.Duration
	probeAt time.Time
}

func (t *termLatencies) recordCall(nodeID uint32, latency time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mean := t.nodes[nodeID].mean
	t.nodes[nodeID] = termLatency{mean + (latency-mean)/meanCallCount, now.Add(latencyProbeInterval)}
}

// getLatency returns 0 for a node that has never been asked, so that it is tried.
func (t *termLatencies) getLatency(nodeID uint32) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[nodeID].mean
}

// takeProbe reports whether the caller should ask the node without waiting for it.
func (t *termLatencies) takeProbe(nodeID uint32, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.nodes[nodeID]
	if now.Before(record.probeAt) {
		return false
	}
	t.nodes[nodeID] = termLatency{record.mean, now.Add(latencyProbeInterval)}
	return true
}

type follower struct {
	nodeID  uint32
	latency time.Duration
}

// findQuorumLatency returns the latency of the slowest among the count fastest followers.
func findQuorumLatency(followers []follower, count int) time.Duration {
	latencies := append(make([]time.Duration, 0, 8), 0)
	for _, current := range followers {
		latencies = append(latencies, current.latency)
	}
	slices.Sort(latencies)
	return latencies[count]
}
