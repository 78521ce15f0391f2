package clocks

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// witnessSample is the uptime of a storage node's process.
type witnessSample struct {
	incarnation uint64
	uptimeMs    int64
	receivedAt  time.Time
}

// RecordWitnessUptime takes the reply of a storage node.
func (n *Node) RecordWitnessUptime(nodeID uint32, incarnation uint64, uptimeMs int64, now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.witnesses[nodeID] = witnessSample{incarnation, uptimeMs, now}
}

// readWitnessUptime returns the incarnation 0 without a sample.
func (n *Node) readWitnessUptime(nodeID uint32, now time.Time) (incarnation uint64, uptimeMs int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sample := n.witnesses[nodeID]
	return sample.incarnation, sample.uptimeMs + now.Sub(sample.receivedAt).Milliseconds()
}

// recordWitnessStarts tells the next leader how the witnesses' uptimes relate to the accepted clock.
func (l *Leader) recordWitnessStarts() {
	if !l.isSynchronized || !l.input.CountsOutages {
		return
	}
	var starts []*wire.WitnessStart
	for _, nodeID := range l.members.ListWitnesses() {
		if incarnation, uptimeMs := l.node.readWitnessUptime(nodeID, l.input.Now); incarnation != 0 {
			starts = append(starts, &wire.WitnessStart{NodeId: nodeID, Incarnation: incarnation, TimeMs: l.getAcceptedMs() - uptimeMs})
		}
	}
	if len(starts) > 0 {
		l.accepted.WitnessStarts = starts
	}
}

// isMeasuredByWitness reports that the uptime of a storage node that ran through the outage shows timeMs, and that
// drift does not explain its lead over the voters.
func (l *Leader) isMeasuredByWitness(timeMs int64) bool {
	return slices.ContainsFunc(l.accepted.WitnessStarts, func(start *wire.WitnessStart) bool {
		incarnation, uptimeMs := l.node.readWitnessUptime(start.NodeId, l.input.Now)
		witnessMs := start.TimeMs + uptimeMs
		toleranceMs := MaxErrorMs + abs(witnessMs-l.startTimeMs)/driftPeriodMs
		return incarnation == start.Incarnation && isWithin(timeMs-witnessMs, toleranceMs) && witnessMs > l.input.UpperMs+toleranceMs
	})
}
