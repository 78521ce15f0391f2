package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/slowness"
)

// loadInterval is the time over which the process's CPU use is averaged.
const loadInterval = time.Second

// slownessState connects a slowness.Monitor to the host. It is guarded by Host.mutex.
type slownessState struct {
	slowness.Monitor
	random     *rand.Rand
	probeDueAt time.Time // zero unless the probe task is scheduled
	tickDueAt  time.Time

	load       slowness.Load
	cpuTime    time.Duration // the result of cpuTimer.ReadCPUTime at measuredAt
	measuredAt time.Time
}

// GetSlownessCause describes why this node is far slower than the other voters of its groups, or returns "".
func (h *Host) GetSlownessCause() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.slowness.GetCause()
}

// tickSlowness tells the replicas which nodes should not lead. The caller holds h.mutex.
func (h *Host) tickSlowness() {
	if !h.hasFeatureLevel3() { // Earlier releases refuse a frame with a probe.
		return
	}
	s, now := &h.slowness, h.options.Runtime.Now()
	if timer, ok := h.options.Runtime.(cpuTimer); ok && now.Sub(s.measuredAt) >= loadInterval {
		cpuTime, coreCount := timer.ReadCPUTime()
		s.load = slowness.Load{UsedCores: (cpuTime - s.cpuTime).Seconds() / now.Sub(s.measuredAt).Seconds(), CoreCount: coreCount}
		s.cpuTime, s.measuredAt = cpuTime, now
	}
	s.RecordTick(cmp.Or(s.tickDueAt, now), now)
	s.tickDueAt = h.nextTick
	previousCause := s.GetCause()
	s.Evaluate(now, s.load)
	if cause := s.GetCause(); cause != "" && previousCause == "" {
		h.options.Logger.Warn("avoiding leadership, because this node is slow", "cause", cause)
	}
	slowNodeIDs := s.ListAvoidedPeers(now)
	if s.IsAvoided(now) {
		slowNodeIDs = append(slowNodeIDs, h.options.NodeID)
	}
	for _, r := range h.listRunning() {
		r.node.SetSlowNodes(slowNodeIDs)
	}
	if s.probeDueAt.IsZero() && s.NeedsProbes(now) {
		delay := time.Duration(s.random.Int64N(int64(h.options.TickInterval)))
		s.probeDueAt = now.Add(delay)
		h.probeTask.Schedule(delay)
	}
}

func (h *Host) runProbeTask() {
	var peerIDs []uint32
	for _, r := range h.listRunning() {
		for _, id := range r.Status().Membership.Voters {
			if nodeID := GetReplicaNodeID(id); nodeID != h.options.NodeID && !slices.Contains(peerIDs, nodeID) {
				peerIDs = append(peerIDs, nodeID)
			}
		}
	}
	h.mutex.Lock()
	defer h.unlock()
	h.slowness.SetPeers(peerIDs)
	h.slowness.SendProbes(h.slowness.probeDueAt, h.options.Runtime.Now(), h.sendProbe)
	h.slowness.probeDueAt = time.Time{}
}

func (h *Host) sendProbe(nodeID uint32, probe protocol.Probe) {
	h.outbox.add(&protocol.Envelope{From: uint64(h.options.NodeID), To: uint64(nodeID), Probe: &probe})
}

func (h *Host) receiveProbe(nodeID uint32, probe protocol.Probe) {
	// The time is read under h.mutex, because requests wait for it too.
	if answer, hasAnswer := h.slowness.ReceiveProbe(nodeID, probe, h.options.Runtime.Now()); hasAnswer {
		h.sendProbe(nodeID, answer)
	}
}
