package clocks

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// outage is what a leader has measured since its elapsed time last may have stood still.
type outage struct {
	// startTimeMs is what the accepted clock showed then, which precedes the outage.
	startTimeMs int64
	// isCounted reports that the accepted clock's OutageCount includes this outage.
	isCounted bool
	// isSynchronized reports that the accepted clock has matched the voters' clocks since, so a step is not downtime.
	isSynchronized bool
	// awaitingSinceMs is the elapsed time since which the leader lacks a gateway's or the witnesses' samples to measure the outage, or 0.
	awaitingSinceMs int64
	// gatewayDifferenceMs is how far the voters are ahead of the gateways that contradict them on the outage.
	gatewayDifferenceMs int64
	// acceptedStepMs is the sum of the pending steps that have been accepted since.
	acceptedStepMs int64
}

func (l *Leader) startOutage(pauseCount int) {
	l.outage, l.anchorElapsedMs, l.pauseCount = outage{startTimeMs: l.getAcceptedMs()}, l.reading.ElapsedMs, pauseCount
}

// isOutageUnknown reports that no gateway has measured the outage, or that the gateways contradict the voters.
func (l *Leader) isOutageUnknown() bool {
	return l.awaitingSinceMs != 0 || l.accepted.GetIsContradicted()
}

// MayHaveMissedDowntime reports that an uncertain time may come from an outage, and not only from wrong clocks.
func (l *Leader) MayHaveMissedDowntime() bool {
	return l.accepted.GetPendingStep().GetMayBeDowntime() || l.isOutageUnknown()
}

// measureOutage is followMedian for a leader that is not synchronized. It returns the range of the time that the clocks show.
func (l *Leader) measureOutage(localStepMs int64) (earliestMs, latestMs int64) {
	lowerMs, upperMs, timesMs := l.input.LowerMs, l.input.UpperMs, l.readGatewayTimes()
	readings, awaitingSinceMs, wasContradicted := l.interpretSamples(timesMs), l.awaitingSinceMs, l.accepted.IsContradicted
	if l.mustAwaitGateway(timesMs, readings) || len(l.accepted.WitnessStarts) > 0 && !l.members.HasAskedWitnesses() {
		l.awaitingSinceMs = cmp.Or(awaitingSinceMs, l.reading.ElapsedMs)
		return lowerMs, UnboundedTimeMs
	}
	l.awaitingSinceMs, l.gatewayDifferenceMs, l.accepted.IsContradicted = 0, 0, false
	l.continueJump(readings)
	if l.isSynchronized {
		l.followMedian(lowerMs, upperMs, localStepMs)
		return lowerMs, upperMs
	}

	lowerMs, upperMs = l.omitWrongVoters(readings)
	latestMs, pending := upperMs, l.accepted.PendingStep
	isJump := pending != nil && !pending.MayBeDowntime
	if votes := l.countVotes(readings, lowerMs, upperMs); votes.isContradicted() {
		gatewayLowerMs, gatewayUpperMs := votes.findDissentingRange()
		l.accepted.IsContradicted, l.gatewayDifferenceMs = true, lowerMs-gatewayLowerMs
		lowerMs, upperMs, latestMs = min(lowerMs, gatewayLowerMs), min(upperMs, gatewayLowerMs), max(upperMs, gatewayUpperMs)
	} else if votes.isConfirmed() && (wasContradicted || isJump && pending.IsContradicted) {
		// The wrong clocks were corrected, so what remains is the outage.
		localStepMs = 0
		if isJump {
			l.accepted.PendingStep = nil
		}
	}
	l.followMedian(lowerMs, upperMs, localStepMs)
	if step := l.accepted.PendingStep; awaitingSinceMs != 0 && step.GetMayBeDowntime() {
		step.StartElapsedMs = min(step.StartElapsedMs, awaitingSinceMs) // The wait for a gateway must not prolong the delay.
	}
	return lowerMs, latestMs
}

// mustAwaitGateway reports that a group that relies on the gateways has no sample, or only samples of wrong clocks
// while another gateway's first one may be on its way.
func (l *Leader) mustAwaitGateway(timesMs gatewayTimes, readings gatewayReadings) bool {
	lacksSample := func(nodeID uint32) bool {
		_, ok := timesMs[nodeID]
		return !ok
	}
	return l.accepted.HasGatewayClocks && (len(timesMs) == 0 || l.node.mayReceiveFirstSamples(l.input.Now) &&
		l.countVotes(readings, l.input.LowerMs, l.input.UpperMs).credibleCount == 0 &&
		slices.ContainsFunc(l.members.ListGateways(), lacksSample))
}

// getGatewayErrorMs returns 0 for a gateway that is not known to be wrong.
func (l *Leader) getGatewayErrorMs(nodeID uint32) int64 {
	for _, gatewayError := range l.accepted.GatewayErrors {
		if gatewayError.NodeId == nodeID {
			return gatewayError.OffsetMs
		}
	}
	return 0
}

// gatewayReadings has the times that each gateway's sample may mean, by node id. A clock that was wrong may have kept
// its logged error or have been corrected, so it has up to two.
type gatewayReadings map[uint32][]int64

// interpretSamples omits the times that cannot be true.
func (l *Leader) interpretSamples(timesMs gatewayTimes) gatewayReadings {
	readings := gatewayReadings{}
	for nodeID, sampleMs := range timesMs {
		for _, errorMs := range slices.Compact([]int64{0, l.getGatewayErrorMs(nodeID)}) {
			timeMs := sampleMs - errorMs
			minTimeMs := l.getAcceptedMs() - MaxErrorMs
			if errorMs == l.getGatewayErrorMs(nodeID) { // The group's small steps are measured against this reading.
				minTimeMs -= MaxJitterMs
			}
			if timeMs < minTimeMs { // No outage explains it.
				continue
			}
			// A time after that of the voters prolongs new TTLs, so a node that ran through the outage must have measured it.
			if timeMs <= l.input.UpperMs+MaxErrorMs || l.node.isSteadySince(nodeID, l.startTimeMs+errorMs+MaxErrorMs) || l.isMeasuredByWitness(timeMs) {
				readings[nodeID] = append(readings[nodeID], timeMs)
			}
		}
	}
	return readings
}

// gatewayVotes compares the gateways' clocks with a time.
type gatewayVotes struct {
	agreeingCount int
	// credibleCount omits the clocks that are known to be wrong.
	credibleCount int
	// dissentingMs has the earliest reading of each clock, which expires no key early.
	dissentingMs, credibleDissentingMs []int64
}

// findDissentingRange covers the medians of the dissenting clocks with and without those that are known to be wrong.
func (v gatewayVotes) findDissentingRange() (lowerMs, upperMs int64) {
	lowerMs, upperMs = findMedians(v.dissentingMs)
	if len(v.credibleDissentingMs) == 0 {
		return lowerMs, upperMs
	}
	credibleLowerMs, credibleUpperMs := findMedians(v.credibleDissentingMs)
	return min(lowerMs, credibleLowerMs), max(upperMs, credibleUpperMs)
}

func (v gatewayVotes) isConfirmed() bool { return v.agreeingCount > len(v.dissentingMs) }

func (v gatewayVotes) isContradicted() bool { return v.agreeingCount < len(v.dissentingMs) }

// countVotes compares readings with the range from lowerMs to upperMs.
func (l *Leader) countVotes(readings gatewayReadings, lowerMs, upperMs int64) (votes gatewayVotes) {
	isInRange := func(timeMs int64) bool { return timeMs >= lowerMs-MaxErrorMs && timeMs <= upperMs+MaxErrorMs }
	for nodeID, timesMs := range readings {
		isCredible := !slices.Contains(l.accepted.WrongNodeIds, nodeID)
		if isCredible {
			votes.credibleCount++
		}
		if slices.ContainsFunc(timesMs, isInRange) {
			votes.agreeingCount++
			continue
		}
		votes.dissentingMs = append(votes.dissentingMs, slices.Min(timesMs))
		if isCredible {
			votes.credibleDissentingMs = append(votes.credibleDissentingMs, timesMs[0])
		}
	}
	// A clock that was wrong confirms no time against one that was right. It may still dissent, because after a drift
	// of the voters the right clocks are the ones that seem wrong.
	if len(votes.credibleDissentingMs) > 0 {
		votes.agreeingCount = votes.credibleCount - len(votes.credibleDissentingMs)
	}
	return votes
}

// omitWrongVoters decides between two medians that differ, if the gateways confirm the voters that were right before
// the outage.
func (l *Leader) omitWrongVoters(readings gatewayReadings) (lowerMs, upperMs int64) {
	if l.input.UpperMs-l.input.LowerMs <= MaxSkewMs {
		return l.input.LowerMs, l.input.UpperMs
	}
	voterTimesMs := l.members.ReadVoterClocks()
	for _, nodeID := range l.accepted.WrongNodeIds {
		delete(voterTimesMs, nodeID)
	}
	if timesMs := slices.Sorted(maps.Values(voterTimesMs)); len(timesMs) > 0 {
		firstMs, lastMs := timesMs[0], timesMs[len(timesMs)-1]
		if lastMs-firstMs <= MaxSkewMs && l.countVotes(readings, firstMs, lastMs).isConfirmed() {
			return firstMs, lastMs
		}
	}
	return l.input.LowerMs, l.input.UpperMs
}

// continueJump synchronizes a leader whose voters still show a jump from before the outage. What they show beyond it is
// the outage, which must neither join the jump nor hide it.
func (l *Leader) continueJump(readings gatewayReadings) {
	pending := l.accepted.PendingStep
	if pending.GetMayBeDowntime() || pending.GetIncludesOutage() || isWithin(pending.GetSizeMs(), MaxJitterMs) {
		return
	}
	jumpedMs, spreadMs := l.input.LowerMs, l.input.UpperMs-l.input.LowerMs
	if spreadMs > MaxSkewMs {
		if !l.doesJumpExplain(spreadMs) {
			return
		}
		if pending.SizeMs > 0 {
			jumpedMs = l.input.UpperMs
		}
	}
	stepMs := jumpedMs - l.getAcceptedMs()
	outageMs := stepMs - pending.SizeMs
	if isWithin(stepMs, MaxJitterMs) || outageMs < -MaxJitterMs || outageMs > MaxFailoverStepMs {
		return
	}
	// Corrected clocks show the same after an outage of stepMs.
	corrected := l.countVotes(readings, jumpedMs, jumpedMs)
	continued := l.countVotes(readings, jumpedMs-pending.SizeMs, jumpedMs-pending.SizeMs)
	if (pending.IsContradicted || corrected.isContradicted()) &&
		(continued.isContradicted() || continued.agreeingCount < corrected.agreeingCount) {
		return
	}
	if continued.agreeingCount == 0 && stepMs > 0 && stepMs < outageMs {
		return // The shorter outage expires no key early.
	}
	l.accepted.OffsetMs += outageMs
	l.anchorOffsetMs, l.isSynchronized = l.accepted.OffsetMs, true
}

// recordWrongClocks tells the next leader which clocks a synchronized one has seen to be wrong. A node without a sample
// keeps its state.
func (l *Leader) recordWrongClocks() {
	accepted, timesMs := l.accepted, l.readGatewayTimes()
	if !l.isSynchronized || len(timesMs) == 0 {
		return
	}
	voterTimesMs := l.members.ReadVoterClocks()
	maps.Copy(timesMs, voterTimesMs)
	hasSample := func(nodeID uint32) bool {
		_, ok := timesMs[nodeID]
		return ok
	}
	accepted.WrongNodeIds = slices.DeleteFunc(accepted.WrongNodeIds, hasSample)
	accepted.GatewayErrors = slices.DeleteFunc(accepted.GatewayErrors, func(logged *wire.ClockOffset) bool { return hasSample(logged.NodeId) })
	for nodeID, timeMs := range timesMs {
		leadMs := timeMs - l.getAcceptedMs()
		if accepted.PendingStep != nil && isWithin(leadMs-accepted.PendingStep.SizeMs, MaxErrorMs) {
			continue
		}
		_, isVoter := voterTimesMs[nodeID]
		errorMs, isSteady := leadMs, false
		if !isVoter {
			errorMs, isSteady = l.measureGatewayError(nodeID, leadMs)
		}
		isWrong := !isWithin(errorMs, MaxErrorMs)
		if isWrong {
			accepted.WrongNodeIds = append(accepted.WrongNodeIds, nodeID)
		}
		// Drift is logged early, because the reference can hide its last part.
		if isWrong && !isVoter || isSteady && l.input.CountsOutages && !isWithin(errorMs, MaxSkewMs) {
			accepted.GatewayErrors = append(accepted.GatewayErrors, &wire.ClockOffset{NodeId: nodeID, OffsetMs: errorMs})
		}
	}
	slices.Sort(accepted.WrongNodeIds)
	slices.SortFunc(accepted.GatewayErrors, func(a, b *wire.ClockOffset) int { return cmp.Compare(a.NodeId, b.NodeId) })
}
