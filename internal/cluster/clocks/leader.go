package clocks

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// MaxJitterMs is how far a synchronized leader follows the median away from its anchor. A sample lags by up to 1 s.
	MaxJitterMs = 1500
	// maxSamplingTime, with that lag, keeps the error of the first anchor below MaxJitterMs.
	maxSamplingTime = 400 * time.Millisecond
	// MaxIdleMs bounds the elapsed time that is not committed, which a change of leader loses.
	MaxIdleMs = 5000
)

// Members describes the other nodes to a Leader, which needs it only while it measures an outage or judges a step.
type Members interface {
	// ReadVoterClocks returns the wall clocks of the voters with samples, in Unix milliseconds by node id.
	ReadVoterClocks() map[uint32]int64
	// ListGateways returns the ids of the gateways that are up.
	ListGateways() []uint32
	// ListWitnesses returns the ids of the storage nodes that witness the group and are up.
	ListWitnesses() []uint32
	// HasAskedWitnesses reports that the node has had their answers since its start.
	HasAskedWitnesses() bool
}

// Input is the state of a group, and of its leader's clocks, at one instant.
type Input struct {
	Local
	Term uint64
	// LowerMs and UpperMs are the two medians of the voters' clocks, if HasSamples is set. They were read at SampledAt,
	// before Local, so that a pause of the process cannot put the accepted clock ahead.
	LowerMs, UpperMs int64
	HasSamples       bool
	SampledAt        time.Time
	// These are the last committed values. CommittedElapsedMs is at least 1.
	CommittedTimeMs, CommittedElapsedMs int64
	CommittedClock                      *wire.AcceptedClock
	// CountsOutages is set from feature level 3 on.
	CountsOutages bool
}

// Leader continues a group's elapsed time and accepted clock with this node's monotonic clock. Elapsed time never runs
// faster than real time, because each term starts at the last committed value.
//
// It is not safe for concurrent use. The other methods act at the instant of the last Update, which must have succeeded.
type Leader struct {
	node    *Node
	members Members

	input   Input
	reading Reading
	// lowerMs is the earlier of the times that the voters and the gateways have measured.
	lowerMs int64

	term           uint64
	startedAt      time.Time
	startElapsedMs int64
	pauseCount     int // of node
	// accepted is nil until a leader of the group has had clock samples.
	accepted *wire.AcceptedClock
	// The anchor is the offset at which accepted matched the voters' clocks. Steps are measured from it, so that small
	// ones cannot add up.
	anchorOffsetMs, anchorElapsedMs int64
	outage
	reference
	checksum uint64
}

// NewLeader returns the clock of one group on node.
func NewLeader(node *Node, members Members) *Leader { return &Leader{node: node, members: members} }

// Update reports false without recent samples of a quorum, and then sets only ElapsedMs.
func (l *Leader) Update(input Input) (_ Reading, ok bool) {
	pauseCount, localStepMs := l.node.recordReading(input.Local)
	defer l.updateChecksum()
	l.input = input
	l.reading = Reading{ElapsedMs: l.computeElapsedMs()}
	if l.term != input.Term || l.reading.ElapsedMs < input.CommittedElapsedMs || l.IsDamaged() {
		l.term, l.startedAt, l.startElapsedMs = input.Term, input.Now, input.CommittedElapsedMs
		l.accepted, l.reading.ElapsedMs = input.CommittedClock.CloneVT(), input.CommittedElapsedMs
		l.startOutage(pauseCount)
	} else if l.pauseCount != pauseCount {
		l.startOutage(pauseCount)
	}
	if !input.HasSamples || !l.isSynchronized && input.Now.Sub(input.SampledAt) > maxSamplingTime {
		return l.reading, false
	}
	lowerMs, upperMs, isFirstReading := input.LowerMs, input.UpperMs, l.accepted == nil
	if isFirstReading {
		l.accepted = &wire.AcceptedClock{OffsetMs: lowerMs - l.reading.ElapsedMs}
		if input.CommittedTimeMs != 0 { // Format 1 followed every jump, so its time is no evidence against earlier clocks.
			l.accepted.OffsetMs = min(input.CommittedTimeMs, upperMs) - l.reading.ElapsedMs
		}
	}
	if input.CountsOutages && !l.isCounted {
		l.accepted.OutageCount, l.isCounted = l.accepted.OutageCount+1, true
	}
	l.accepted.HasGatewayClocks = l.accepted.HasGatewayClocks || len(l.readGatewayTimes()) > 0
	wasSynchronized := l.isSynchronized
	if l.isSynchronized || isFirstReading {
		l.followMedian(lowerMs, upperMs, localStepMs)
	} else {
		lowerMs, upperMs = l.measureOutage(localStepMs)
	}
	if l.isSynchronized && !wasSynchronized {
		l.startReference()
	}
	l.setReading(lowerMs, upperMs)
	return l.reading, true
}

// setReading takes the range of the time that the clocks show.
func (l *Leader) setReading(lowerMs, upperMs int64) {
	acceptedMs, voterUpperMs := l.getAcceptedMs(), l.input.UpperMs
	l.lowerMs = lowerMs
	// A leader that is not synchronized may have missed an outage.
	if l.isSynchronized && (!isWithin(lowerMs-acceptedMs, MaxSkewMs) || !isWithin(upperMs-acceptedMs, MaxSkewMs)) {
		// If the monotonic clock and most gateways agree, the voters' clocks are the wrong ones. But the monotonic clock
		// also extrapolates the samples, so after a step of the local wall clock only newer ones can exclude a pause.
		if l.readGatewayTimes().countNearExcess(acceptedMs, MaxSkewMs) > 0 {
			newTimesMs := l.node.readGatewayTimes(l.input.Now, true)
			if newTimesMs.countNearExcess(acceptedMs, MaxSkewMs) > 0 {
				lowerMs, upperMs, voterUpperMs = acceptedMs, acceptedMs, acceptedMs
			} else if len(newTimesMs) == 0 {
				upperMs = UnboundedTimeMs
			}
		}
	}
	l.reading.NowMs = min(acceptedMs, voterUpperMs, max(lowerMs, acceptedMs-MaxSkewMs))
	l.reading.LatestMs = max(acceptedMs, upperMs, l.input.CommittedTimeMs)
	l.reading.OutageCount = l.accepted.OutageCount
}

func (l *Leader) computeElapsedMs() int64 {
	return l.startElapsedMs + l.input.Now.Sub(l.startedAt).Milliseconds()
}

func (l *Leader) getAcceptedMs() int64 { return l.reading.ElapsedMs + l.accepted.GetOffsetMs() }

func (l *Leader) readGatewayTimes() gatewayTimes { return l.node.readGatewayTimes(l.input.Now, false) }

// GetAcceptedClock returns the state that the leader logs, or nil. The caller must not change it.
func (l *Leader) GetAcceptedClock() *wire.AcceptedClock { return l.accepted }

// StampEntry sets the times of entry. sampleLagMs is how far the medians may be behind, and 0 unless entry has a TTL,
// which would end early if it counted from a lagging time.
func (l *Leader) StampEntry(entry *wire.IndexEntry, hasTTL bool, sampleLagMs int64) {
	entry.TimeMs, entry.ElapsedMs = l.reading.NowMs, l.reading.ElapsedMs
	if l.reading.IsUncertain() {
		entry.LatestTimeMs = l.reading.LatestMs + sampleLagMs
	} else if sampleLagMs > 0 {
		entry.LatestTimeMs = l.reading.NowMs + sampleLagMs
	}
	if hasTTL && l.input.CountsOutages && l.reading.IsUncertain() {
		if earliestMs := l.getEarliestMs(); l.reading.LatestMs-earliestMs > MaxSkewMs {
			entry.EarliestTimeMs = earliestMs
		}
	}
	if l.HasUnloggedChange() {
		entry.AcceptedClock = l.accepted.CloneVT()
	}
}

// getEarliestMs returns the earliest time that is true unless all clocks are wrong. It includes a pending step that the
// gateways show too. Otherwise every TTL that starts right after downtime could end early by its length.
func (l *Leader) getEarliestMs() int64 {
	if l.accepted.PendingStep != nil && l.isPendingStepContradicted() {
		return l.getAcceptedMs()
	}
	return max(l.getAcceptedMs(), l.lowerMs)
}

// HasUnloggedChange ignores the jitter of samples, so that few entries carry the accepted clock.
func (l *Leader) HasUnloggedChange() bool {
	current, logged := l.accepted, l.input.CommittedClock
	step, loggedStep := current.PendingStep, logged.GetPendingStep()
	isSameError := func(a, b *wire.ClockOffset) bool {
		return a.NodeId == b.NodeId && isWithin(a.OffsetMs-b.OffsetMs, MaxSkewMs)
	}
	isSameStart := func(a, b *wire.WitnessStart) bool {
		return a.Incarnation == b.Incarnation && isWithin(a.TimeMs-b.TimeMs, MaxSkewMs)
	}
	return logged == nil || !isWithin(current.OffsetMs-logged.OffsetMs, MaxSkewMs) || current.OutageCount != logged.OutageCount ||
		!isWithin(step.GetSizeMs()-loggedStep.GetSizeMs(), MaxSkewMs) ||
		step.GetStartElapsedMs() != loggedStep.GetStartElapsedMs() || step.GetIsContradicted() != loggedStep.GetIsContradicted() ||
		current.HasGatewayClocks != logged.HasGatewayClocks || current.IsContradicted != logged.IsContradicted ||
		!slices.Equal(current.WrongNodeIds, logged.WrongNodeIds) || !slices.EqualFunc(current.WitnessStarts, logged.WitnessStarts, isSameStart) ||
		!slices.EqualFunc(current.GatewayErrors, logged.GatewayErrors, isSameError)
}
