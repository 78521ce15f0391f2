package clocks

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// GatewaySampleLifetime covers three of a gateway's reports.
	GatewaySampleLifetime = 3 * ReportInterval
	// A node that has run for firstReportsTime has a sample of every gateway that reaches it.
	firstReportsTime = ReportInterval + time.Second
)

// Node is what the leaders on one control node share: the history of its own clocks, and the newest wall-clock sample
// of each gateway. Those samples are a second opinion on the voters' clocks, and never advance a group's time beyond
// them. It is safe for concurrent use.
type Node struct {
	mutex sync.Mutex
	start Local
	local stepDetector
	// suspended is the part of Local.Suspended that has been recorded as pauses.
	suspended time.Duration
	// pauseCount counts the pauses of the machine that this process has learned of. Samples from before one have no vote.
	pauseCount int
	// resumedAt is when it learned of the last one, or its start.
	resumedAt time.Time
	gateways  map[uint32]gatewaySample
	witnesses map[uint32]witnessSample
}

type gatewaySample struct {
	unixMs, steadySinceUnixMs int64
	receivedAt                time.Time
	pauseCount                int // of the node, at receivedAt
}

// NewNode takes the first reading of the process.
func NewNode(start Local) *Node {
	return &Node{
		start: start, local: stepDetector{previous: start}, suspended: start.Suspended, resumedAt: start.Now,
		gateways: map[uint32]gatewaySample{}, witnesses: map[uint32]witnessSample{},
	}
}

// recordReading returns the number of pauses so far, and the sum of the wall clock's steps that no suspension explains.
func (n *Node) recordReading(local Local) (pauseCount int, stepMs int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.local.recordReading(local)
	if local.Suspended-n.suspended > minLocalStepMs*time.Millisecond {
		n.suspended = local.Suspended
		n.recordPause(local.Now)
		clear(n.gateways) // They would be taken for evidence of a second pause.
	}
	return n.pauseCount, getStepMs(n.start, local) - (local.Suspended - n.start.Suspended).Milliseconds()
}

// GetPauseCount returns the number of this machine's pauses that are known.
func (n *Node) GetPauseCount() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return uint64(n.pauseCount)
}

func (n *Node) recordPause(now time.Time) { n.pauseCount, n.resumedAt = n.pauseCount+1, now }

// RecordGatewaySample compares sample with the previous one, if the gateway's clock has not stepped in between. One
// that is behind has waited in a socket. One that is far ahead shows that this node's monotonic clock stood still.
func (n *Node) RecordGatewaySample(sample *wire.GatewayClock, local Local) {
	n.recordReading(local)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	unixMs, showsPause := n.compareSample(sample, local.Now)
	if showsPause {
		n.recordPause(local.Now)
	}
	n.gateways[sample.NodeId] = gatewaySample{unixMs, sample.SteadySinceUnixMs, local.Now, n.pauseCount}
}

// DetectPause takes the sample of a tenant's request, which may be nil. It records only one that shows a pause, because the
// allowance for drift rounds to 0 between such frequent samples.
func (n *Node) DetectPause(sample *wire.GatewayClock, local Local) {
	n.mutex.Lock()
	_, showsPause := n.compareSample(sample, local.Now)
	n.mutex.Unlock()
	if showsPause {
		n.RecordGatewaySample(sample, local)
	}
}

// compareSample returns the gateway's clock at now. It requires the mutex.
func (n *Node) compareSample(sample *wire.GatewayClock, now time.Time) (unixMs int64, showsPause bool) {
	unixMs, previous := sample.GetUnixMs(), n.gateways[sample.GetNodeId()]
	if sample.GetSteadySinceUnixMs() == 0 || sample.SteadySinceUnixMs != previous.steadySinceUnixMs {
		return unixMs, false
	}
	ageMs := now.Sub(previous.receivedAt).Milliseconds()
	expectedMs, driftMs := previous.unixMs+ageMs, ageMs/driftPeriodMs
	return max(unixMs, expectedMs-driftMs), unixMs > expectedMs+driftMs+MaxErrorMs && previous.pauseCount == n.pauseCount
}

// isSteadySince reports that the gateway has run since its clock showed unixMs, and that the clock has not stepped.
func (n *Node) isSteadySince(nodeID uint32, unixMs int64) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.gateways[nodeID].steadySinceUnixMs <= unixMs
}

// mayReceiveFirstSamples reports that a gateway without a sample may not have had the time to send one.
func (n *Node) mayReceiveFirstSamples(now time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return now.Sub(n.resumedAt) < firstReportsTime
}

// gatewayTimes has what each gateway's clock shows, by node id.
type gatewayTimes map[uint32]int64

// readGatewayTimes omits, with isAfterStep, the samples from before the last forward step of this node's wall clock.
func (n *Node) readGatewayTimes(now time.Time, isAfterStep bool) gatewayTimes {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	timesMs := make(gatewayTimes, len(n.gateways))
	for nodeID, sample := range n.gateways {
		age, isOmitted := now.Sub(sample.receivedAt), isAfterStep && sample.receivedAt.Before(n.local.steppedAt)
		if age <= GatewaySampleLifetime && sample.pauseCount == n.pauseCount && !isOmitted {
			timesMs[nodeID] = sample.unixMs + age.Milliseconds()
		}
	}
	return timesMs
}

// countNearExcess returns how many more clocks are within toleranceMs of timeMs than are not.
func (t gatewayTimes) countNearExcess(timeMs, toleranceMs int64) (excessCount int) {
	for _, gatewayMs := range t {
		if isWithin(gatewayMs-timeMs, toleranceMs) {
			excessCount++
		} else {
			excessCount--
		}
	}
	return excessCount
}

// CheckMoveTime keeps the wrong time of one group from expiring the keys of another. It reports whether a group at
// targetMs may import a chunk of the time sourceMs, and the limit of their difference.
func (n *Node) CheckMoveTime(sourceMs, targetMs int64, now time.Time) (limitMs int64, ok bool) {
	limitMs = MaxImmediateStepMs
	// A group without a range accepts any step. The gateways distinguish that from the delay of a chunk.
	if n.readGatewayTimes(now, false).countNearExcess(sourceMs, abs(sourceMs-targetMs)/2) > 0 {
		limitMs = MaxErrorMs
	}
	return limitMs, isWithin(sourceMs-targetMs, limitMs)
}
