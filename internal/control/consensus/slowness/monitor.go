// Package slowness finds a control node that is far slower than the other voters of its groups. It has no goroutine,
// clock or I/O.
//
// Nodes probe each other at random times. The delay of a link is its mean round trip beyond the shortest one, which
// distance does not raise, but waiting for a core and retransmissions do. Each probe carries its sender's
// measurements, so a node can compare the links to itself with those between its peers, and its disk with theirs.
package slowness

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	// A node is slow while a latency exceeds its peers' times slownessFactor by the margin.
	slownessFactor = 4
	delayMargin    = 10 * time.Millisecond
	syncMargin     = 20 * time.Millisecond

	// minEvidence exceeds sampleLifetime, so that no single stall, and no change of distance, suffices.
	minEvidence = 2500 * time.Millisecond
	// maxEvidenceStep bounds what one evaluation adds after a pause of this process.
	maxEvidenceStep = 300 * time.Millisecond
	// A node that has recovered is avoided for a penalty, which doubles unless it has been fast for maxPenalty.
	minPenalty = 30 * time.Second
	maxPenalty = 10 * time.Minute

	// idleProbeInterval applies until a node measures a delay. Then every evaluation is followed by probes.
	idleProbeInterval = 400 * time.Millisecond
	probeTimeout      = time.Second
	// A median of few syncs follows a change within a second, however slow they are.
	syncSampleCount  = 3
	roundSampleCount = 32
)

// Monitor is the state of one node. It is not safe for concurrent use.
type Monitor struct {
	peers    map[uint32]*peer
	syncs    sampleWindow
	wakeups  sampleWindow // how late SendProbes was called
	ticks    sampleWindow // how late RecordTick was called
	probedAt time.Time

	evaluatedAt     time.Time
	resumedAt       time.Time     // after a pause of this process that outlasted its samples
	externalCauseAt time.Time     // when a delay last had another cause than this process's load
	evidence        time.Duration // grows while the node is slow, and shrinks otherwise
	cause           string        // set from when evidence is full until it is used up
	slowAt          time.Time     // the last evaluation with a cause
	penalty         time.Duration
}

type peer struct {
	roundTrips sampleWindow
	probedAt   time.Time // zero without an unanswered probe. With only one, a pause yields a single sample.
	sequence   uint64    // of the last probe
	report     protocol.Probe
	reportedAt time.Time
}

// SetPeers replaces the nodes to compare with.
func (m *Monitor) SetPeers(nodeIDs []uint32) {
	if m.peers == nil {
		m.peers = map[uint32]*peer{}
	}
	maps.DeleteFunc(m.peers, func(nodeID uint32, _ *peer) bool { return !slices.Contains(nodeIDs, nodeID) })
	for _, nodeID := range nodeIDs {
		if m.peers[nodeID] == nil {
			m.peers[nodeID] = &peer{}
		}
	}
}

// RecordSync takes the time from a write of the log until it was durable.
func (m *Monitor) RecordSync(latency time.Duration, now time.Time) {
	m.syncs.add(latency, now, syncSampleCount)
}

// NeedsProbes reports whether SendProbes is due. Its time must be random, because a CPU quota has a period too.
func (m *Monitor) NeedsProbes(now time.Time) bool {
	for _, p := range m.peers {
		reported := max(p.report.ReceiverDelay, p.report.OtherDelay)
		if p.isResponsive(now) && max(reported, p.roundTrips.computeDelay(now)) > delayMargin {
			return true
		}
	}
	return now.Sub(m.probedAt) >= idleProbeInterval
}

// SendProbes calls send for each peer that has answered its last probe. dueAt is when the caller meant to call it.
func (m *Monitor) SendProbes(dueAt, now time.Time, send func(nodeID uint32, probe protocol.Probe)) {
	m.wakeups.add(now.Sub(dueAt), now, roundSampleCount)
	m.probedAt = now
	for _, nodeID := range slices.Sorted(maps.Keys(m.peers)) {
		if p := m.peers[nodeID]; now.Sub(p.probedAt) >= probeTimeout {
			p.probedAt, p.sequence = now, p.sequence+1
			send(nodeID, m.buildProbe(nodeID, p.sequence, now))
		}
	}
}

// ReceiveProbe takes a probe or an answer, and returns the answer to a probe.
func (m *Monitor) ReceiveProbe(nodeID uint32, probe protocol.Probe, now time.Time) (answer protocol.Probe, hasAnswer bool) {
	if p := m.peers[nodeID]; p != nil {
		p.report, p.reportedAt = probe, now
		if probe.IsAnswer && probe.Sequence == p.sequence && !p.probedAt.IsZero() {
			p.roundTrips.add(now.Sub(p.probedAt), now, roundSampleCount)
			p.probedAt = time.Time{}
		}
	}
	if probe.IsAnswer {
		return answer, false
	}
	answer = m.buildProbe(nodeID, probe.Sequence, now)
	answer.IsAnswer = true
	return answer, true
}

func (m *Monitor) buildProbe(receiverID uint32, sequence uint64, now time.Time) protocol.Probe {
	probe := protocol.Probe{Sequence: sequence, SyncLatency: m.syncs.computeMedian(now), IsAvoided: m.IsAvoided(now)}
	var otherDelays []time.Duration
	for nodeID, p := range m.peers {
		if delay := p.roundTrips.computeDelay(now); nodeID == receiverID {
			probe.ReceiverDelay = delay
		} else if delay != 0 {
			otherDelays = append(otherDelays, delay)
		}
	}
	if len(otherDelays) > 0 { // Two nodes that are stopped at the same times measure no delay to each other.
		probe.OtherDelay = max(computeTrimmedMean(otherDelays), m.wakeups.computeDelay(now))
	}
	return probe
}

// Evaluate compares this node with its peers. Call it several times per second.
func (m *Monitor) Evaluate(now time.Time, load Load) {
	if now.Sub(m.evaluatedAt) >= sampleLifetime && !m.evaluatedAt.IsZero() {
		m.resumedAt = now
	}
	step, cause := min(now.Sub(m.evaluatedAt), maxEvidenceStep), m.findCause(now, load)
	if now.Sub(m.resumedAt) < sampleLifetime { // The samples show the pause and its backlog.
		step = 0
	} else if cause == "" {
		step = -step
	}
	m.evaluatedAt, m.evidence = now, min(max(m.evidence+step, 0), minEvidence)
	switch {
	case m.evidence == minEvidence && m.cause == "":
		if now.Sub(m.slowAt) > m.penalty+maxPenalty {
			m.penalty = 0
		}
		m.cause, m.penalty = cause, min(max(2*m.penalty, minPenalty), maxPenalty)
	case m.evidence == 0:
		m.cause = ""
	}
	if m.cause != "" {
		m.slowAt = now
	}
}

func (m *Monitor) findCause(now time.Time, load Load) string {
	var ownDelays, otherDelays, otherSyncs []time.Duration
	for _, p := range m.peers {
		if !p.isResponsive(now) {
			continue
		}
		if p.report.ReceiverDelay != 0 && p.report.OtherDelay != 0 {
			ownDelays, otherDelays = append(ownDelays, p.report.ReceiverDelay), append(otherDelays, p.report.OtherDelay)
		}
		if p.report.SyncLatency != 0 {
			otherSyncs = append(otherSyncs, p.report.SyncLatency)
		}
	}
	isFarAbove := func(own, other, margin time.Duration) bool {
		return other != 0 && own > slownessFactor*other+load.widenMargin(margin)
	}
	// One peer's report does not tell which end of its link is at fault.
	own, other := computeTrimmedMean(ownDelays), computeTrimmedMean(otherDelays)
	if len(ownDelays) > 1 && isFarAbove(own, other, delayMargin) && !m.isCausedByLoad(own, load, now) {
		return describeCause("its answers are delayed by", own, other, "CPU and packet loss")
	}
	own, other = m.syncs.computeMedian(now), computeTrimmedMean(otherSyncs)
	if isFarAbove(own, other, syncMargin) {
		return describeCause("its log writes take", own, other, "disk")
	}
	return ""
}

func describeCause(symptom string, own, other time.Duration, suspect string) string {
	return fmt.Sprintf("%s %d ms, against %d ms for the other voters; check its %s",
		symptom, own.Milliseconds(), other.Milliseconds(), suspect)
}

func (p *peer) isResponsive(now time.Time) bool { return now.Sub(p.reportedAt) < sampleLifetime }

// GetCause describes why this node is slow, or returns "" if it is not.
func (m *Monitor) GetCause() string { return m.cause }

// IsAvoided reports whether this node is slow, or within its penalty.
func (m *Monitor) IsAvoided(now time.Time) bool { return now.Sub(m.slowAt) < m.penalty }

// ListAvoidedPeers returns the peers that report IsAvoided, in no order.
func (m *Monitor) ListAvoidedPeers(now time.Time) (nodeIDs []uint32) {
	for nodeID, p := range m.peers {
		if p.isResponsive(now) && p.report.IsAvoided {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}
