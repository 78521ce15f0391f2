package index

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// The accepted clock misses the time without a leader, so for a new leader it is only a lower bound. The voters and the
// gateways each measure that outage. The leader follows the earlier result, doubts every expiry up to the later one,
// and is synchronized only once they agree. See journal/clock-outages.md.

// isOutageUnknown reports that no gateway has measured the outage, or that the gateways contradict the voters.
func (c *leaderClock) isOutageUnknown() bool {
	return c.awaitingSinceMs != 0 || c.accepted.GetIsContradicted()
}

// getGatewayErrorMs returns 0 for a gateway that is not known to be wrong.
func (c *leaderClock) getGatewayErrorMs(nodeID uint32) int64 {
	for _, gatewayError := range c.accepted.GatewayErrors {
		if gatewayError.NodeId == nodeID {
			return gatewayError.OffsetMs
		}
	}
	return 0
}

// gatewayReadings has the times that each gateway's sample may mean, by node id. A clock that was wrong may have kept
// its logged error or have been corrected, so it has up to two.
type gatewayReadings map[uint32][]int64

// interpretSamples omits the times that cannot be true. upperMs is the voters' time. It requires g.clock.mutex.
func (g *group) interpretSamples(gatewayTimesMs map[uint32]int64, upperMs, elapsedMs int64) gatewayReadings {
	c, readings := &g.clock, gatewayReadings{}
	for nodeID, sampleMs := range gatewayTimesMs {
		for _, errorMs := range slices.Compact([]int64{0, c.getGatewayErrorMs(nodeID)}) {
			timeMs := sampleMs - errorMs
			if timeMs < elapsedMs+c.accepted.OffsetMs-maxClockErrorMs { // No outage explains it.
				continue
			}
			// A time after that of the voters prolongs new TTLs, so only a gateway that ran through the outage may claim it.
			if timeMs <= upperMs+maxClockErrorMs || g.service.gatewayClocks.isSteadySince(nodeID, c.startTimeMs+errorMs+maxClockErrorMs) {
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
	// dissentingMs is sorted, and has the earliest reading of each clock, which expires no key early.
	dissentingMs []int64
}

func (v gatewayVotes) isConfirmed() bool { return v.agreeingCount > len(v.dissentingMs) }

func (v gatewayVotes) isContradicted() bool { return v.agreeingCount < len(v.dissentingMs) }

// countVotes compares readings with the range from lowerMs to upperMs.
func (c *leaderClock) countVotes(readings gatewayReadings, lowerMs, upperMs int64) (votes gatewayVotes) {
	isInRange := func(timeMs int64) bool { return timeMs >= lowerMs-maxClockErrorMs && timeMs <= upperMs+maxClockErrorMs }
	var credibleDissentingMs []int64
	for nodeID, timesMs := range readings {
		isCredible := !slices.Contains(c.accepted.WrongNodeIds, nodeID)
		if isCredible {
			votes.credibleCount++
		}
		if slices.ContainsFunc(timesMs, isInRange) {
			votes.agreeingCount++
			continue
		}
		votes.dissentingMs = append(votes.dissentingMs, slices.Min(timesMs))
		if isCredible {
			credibleDissentingMs = append(credibleDissentingMs, timesMs[0])
		}
	}
	if len(credibleDissentingMs) > 0 { // A clock that was wrong outvotes none that was right.
		votes.agreeingCount, votes.dissentingMs = votes.credibleCount-len(credibleDissentingMs), credibleDissentingMs
	}
	slices.Sort(votes.dissentingMs)
	return votes
}

// measureOutage is followMedian for a leader that is not synchronized. It returns the range of the true time that the
// clocks show. It requires g.clock.mutex.
func (g *group) measureOutage(now time.Time, lowerMs, upperMs, elapsedMs int64) (earliestMs, latestMs int64) {
	c, gatewayTimesMs := &g.clock, g.service.gatewayClocks.readTimesMs(now)
	awaitingSinceMs := c.awaitingSinceMs
	isAnyHeard, mayHearOthers := len(gatewayTimesMs) > 0, g.service.mayHearOtherGateways(now, gatewayTimesMs)
	readings := g.interpretSamples(gatewayTimesMs, upperMs, elapsedMs)
	if c.accepted.HasGatewayClocks && (!isAnyHeard || mayHearOthers && c.countVotes(readings, lowerMs, upperMs).credibleCount == 0) {
		if awaitingSinceMs == 0 {
			c.awaitingSinceMs = elapsedMs
		}
		return lowerMs, state.UnboundedTimeMs
	}
	wasContradicted, localStepMs := c.accepted.IsContradicted, g.service.clockOrigin.getStepMs(now)
	c.awaitingSinceMs, c.gatewayDifferenceMs, c.accepted.IsContradicted = 0, 0, false
	if c.continueJump(readings, lowerMs, upperMs, elapsedMs); c.isSynchronized {
		g.followMedian(now, lowerMs, upperMs, elapsedMs, localStepMs)
		return lowerMs, upperMs
	}

	lowerMs, upperMs = g.omitWrongVoters(readings, lowerMs, upperMs)
	latestMs, pending := upperMs, c.accepted.PendingStep
	isJump := pending != nil && !pending.MayBeDowntime
	if votes := c.countVotes(readings, lowerMs, upperMs); votes.isContradicted() {
		gatewayLowerMs, gatewayUpperMs := votes.dissentingMs[(len(votes.dissentingMs)-1)/2], votes.dissentingMs[len(votes.dissentingMs)/2]
		c.accepted.IsContradicted, c.gatewayDifferenceMs = true, lowerMs-gatewayLowerMs
		lowerMs, upperMs, latestMs = min(lowerMs, gatewayLowerMs), min(upperMs, gatewayLowerMs), max(upperMs, gatewayUpperMs)
	} else if votes.isConfirmed() && (wasContradicted || isJump && pending.IsContradicted) {
		// The wrong clocks were corrected, so what remains is the outage.
		if localStepMs = 0; isJump {
			c.accepted.PendingStep = nil
		}
	}
	g.followMedian(now, lowerMs, upperMs, elapsedMs, localStepMs)
	if step := c.accepted.PendingStep; awaitingSinceMs != 0 && step.GetMayBeDowntime() {
		step.StartElapsedMs = min(step.StartElapsedMs, awaitingSinceMs) // The wait for a gateway must not prolong the delay.
	}
	return lowerMs, latestMs
}

// omitWrongVoters decides between two medians that differ, if the gateways confirm the voters that were right before the outage.
func (g *group) omitWrongVoters(readings gatewayReadings, lowerMs, upperMs int64) (int64, int64) {
	if upperMs-lowerMs <= state.MaxClockSkewMs {
		return lowerMs, upperMs
	}
	voterTimesMs := g.replica.ReadVoterClocks()
	for _, nodeID := range g.clock.accepted.WrongNodeIds {
		delete(voterTimesMs, nodeID)
	}
	if timesMs := slices.Sorted(maps.Values(voterTimesMs)); len(timesMs) > 0 {
		firstMs, lastMs := timesMs[0], timesMs[len(timesMs)-1]
		if lastMs-firstMs <= state.MaxClockSkewMs && g.clock.countVotes(readings, firstMs, lastMs).isConfirmed() {
			return firstMs, lastMs
		}
	}
	return lowerMs, upperMs
}

// continueJump synchronizes a new leader whose voters still show the jump that its predecessor saw. What they show
// beyond it is the time without a leader, which must neither join the jump nor hide it.
func (c *leaderClock) continueJump(readings gatewayReadings, lowerMs, upperMs, elapsedMs int64) {
	pending := c.accepted.PendingStep
	if pending.GetMayBeDowntime() || pending.GetIncludesOutage() || isWithin(pending.GetSizeMs(), maxJitterMs) {
		return
	}
	jumpedMs, spreadMs := lowerMs, upperMs-lowerMs
	if spreadMs > state.MaxClockSkewMs {
		if !c.doesJumpExplain(spreadMs) {
			return
		}
		if pending.SizeMs > 0 {
			jumpedMs = upperMs
		}
	}
	stepMs := jumpedMs - elapsedMs - c.accepted.OffsetMs
	outageMs := stepMs - pending.SizeMs
	if isWithin(stepMs, maxJitterMs) || outageMs < -maxJitterMs || outageMs > state.MaxFailoverStepMs {
		return
	}
	// Corrected clocks show the same after an outage of stepMs.
	corrected := c.countVotes(readings, jumpedMs, jumpedMs)
	continued := c.countVotes(readings, jumpedMs-pending.SizeMs, jumpedMs-pending.SizeMs)
	if (pending.IsContradicted || corrected.isContradicted()) && (continued.isContradicted() || continued.agreeingCount < corrected.agreeingCount) {
		return
	}
	if continued.agreeingCount == 0 && stepMs > 0 && stepMs < outageMs {
		return // The shorter outage expires no key early.
	}
	c.accepted.OffsetMs += outageMs
	c.anchorOffsetMs, c.isSynchronized = c.accepted.OffsetMs, true
}

// recordWrongClocks tells the next leader which clocks a synchronized one has seen to be wrong. A node without a sample
// keeps its state. It requires g.clock.mutex.
func (g *group) recordWrongClocks(elapsedMs int64) {
	accepted, timesMs := g.clock.accepted, g.service.gatewayClocks.readTimesMs(g.service.options.Runtime.Now())
	if !g.clock.isSynchronized || len(timesMs) == 0 { // Only gateways of feature level 2 send samples.
		return
	}
	voterTimesMs := g.replica.ReadVoterClocks()
	maps.Copy(timesMs, voterTimesMs)
	hasSample := func(nodeID uint32) bool {
		_, ok := timesMs[nodeID]
		return ok
	}
	accepted.WrongNodeIds = slices.DeleteFunc(accepted.WrongNodeIds, hasSample)
	accepted.GatewayErrors = slices.DeleteFunc(accepted.GatewayErrors, func(logged *wire.ClockOffset) bool { return hasSample(logged.NodeId) })
	for nodeID, timeMs := range timesMs {
		errorMs := timeMs - elapsedMs - accepted.OffsetMs
		if !isWithin(errorMs, maxClockErrorMs) && !isWithin(errorMs-accepted.PendingStep.GetSizeMs(), maxClockErrorMs) {
			accepted.WrongNodeIds = append(accepted.WrongNodeIds, nodeID)
			if _, isVoter := voterTimesMs[nodeID]; !isVoter {
				accepted.GatewayErrors = append(accepted.GatewayErrors, &wire.ClockOffset{NodeId: nodeID, OffsetMs: errorMs})
			}
		}
	}
	slices.Sort(accepted.WrongNodeIds)
	slices.SortFunc(accepted.GatewayErrors, func(a, b *wire.ClockOffset) int { return cmp.Compare(a.NodeId, b.NodeId) })
}
