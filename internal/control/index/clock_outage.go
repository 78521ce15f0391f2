package index

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/index/state"
)

// The accepted clock misses the time without a leader, so for a new leader it is only a lower bound. The voters and the
// gateways each measure that outage. The leader follows the earlier result, doubts every expiry up to the later one,
// and is synchronized only once they agree. See journal/clock-outages.md.

// isOutageUnknown reports that no gateway has measured the outage, or that the gateways contradict the voters.
func (c *leaderClock) isOutageUnknown() bool {
	return c.awaitingSinceMs != 0 || c.accepted.GetIsContradicted()
}

// gatewayVotes compares the gateways' clocks with a time.
type gatewayVotes struct {
	agreeingCount int
	// credibleCount and dissentingMs, which is sorted, omit the clocks that are known to be wrong.
	credibleCount int
	dissentingMs  []int64
}

func (v gatewayVotes) isConfirmed() bool { return v.agreeingCount > len(v.dissentingMs) }

func (v gatewayVotes) isContradicted() bool { return v.agreeingCount < len(v.dissentingMs) }

// countVotes compares gatewayTimesMs with the range from lowerMs to upperMs.
func (c *leaderClock) countVotes(gatewayTimesMs map[uint32]int64, lowerMs, upperMs, elapsedMs int64) (votes gatewayVotes) {
	for nodeID, timeMs := range gatewayTimesMs {
		if timeMs < elapsedMs+c.accepted.OffsetMs-maxClockErrorMs { // No outage explains it.
			continue
		}
		isCredible := !slices.Contains(c.accepted.WrongNodeIds, nodeID)
		if isCredible {
			votes.credibleCount++
		}
		if timeMs >= lowerMs-maxClockErrorMs && timeMs <= upperMs+maxClockErrorMs {
			votes.agreeingCount++
		} else if isCredible {
			votes.dissentingMs = append(votes.dissentingMs, timeMs)
		}
	}
	if len(votes.dissentingMs) > 0 { // A clock that was wrong decides no dispute.
		votes.agreeingCount = votes.credibleCount - len(votes.dissentingMs)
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
	// A time after that of the voters prolongs new TTLs, so only a gateway that ran through the outage may claim it.
	maps.DeleteFunc(gatewayTimesMs, func(nodeID uint32, timeMs int64) bool {
		return timeMs > upperMs+maxClockErrorMs && !g.service.gatewayClocks.isSteadySince(nodeID, c.startTimeMs+maxClockErrorMs)
	})
	if c.accepted.HasGatewayClocks && (!isAnyHeard || mayHearOthers && c.countVotes(gatewayTimesMs, lowerMs, upperMs, elapsedMs).credibleCount == 0) {
		if awaitingSinceMs == 0 {
			c.awaitingSinceMs = elapsedMs
		}
		return lowerMs, state.UnboundedTimeMs
	}
	wasContradicted, localStepMs := c.accepted.IsContradicted, g.service.clockOrigin.getStepMs(now)
	c.awaitingSinceMs, c.gatewayDifferenceMs, c.accepted.IsContradicted = 0, 0, false
	if c.continueJump(gatewayTimesMs, lowerMs, upperMs, elapsedMs); c.isSynchronized {
		g.followMedian(now, lowerMs, upperMs, elapsedMs, localStepMs)
		return lowerMs, upperMs
	}

	lowerMs, upperMs = g.omitWrongVoters(gatewayTimesMs, lowerMs, upperMs, elapsedMs)
	latestMs, pending := upperMs, c.accepted.PendingStep
	isJump := pending != nil && !pending.MayBeDowntime
	if votes := c.countVotes(gatewayTimesMs, lowerMs, upperMs, elapsedMs); votes.isContradicted() {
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
func (g *group) omitWrongVoters(gatewayTimesMs map[uint32]int64, lowerMs, upperMs, elapsedMs int64) (int64, int64) {
	if upperMs-lowerMs <= state.MaxClockSkewMs {
		return lowerMs, upperMs
	}
	voterTimesMs := g.replica.ReadVoterClocks()
	for _, nodeID := range g.clock.accepted.WrongNodeIds {
		delete(voterTimesMs, nodeID)
	}
	if timesMs := slices.Sorted(maps.Values(voterTimesMs)); len(timesMs) > 0 {
		firstMs, lastMs := timesMs[0], timesMs[len(timesMs)-1]
		if lastMs-firstMs <= state.MaxClockSkewMs && g.clock.countVotes(gatewayTimesMs, firstMs, lastMs, elapsedMs).isConfirmed() {
			return firstMs, lastMs
		}
	}
	return lowerMs, upperMs
}

// continueJump synchronizes a new leader whose voters still show the jump that its predecessor saw. What they show
// beyond it is the time without a leader, which must neither join the jump nor hide it.
func (c *leaderClock) continueJump(gatewayTimesMs map[uint32]int64, lowerMs, upperMs, elapsedMs int64) {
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
	corrected := c.countVotes(gatewayTimesMs, jumpedMs, jumpedMs, elapsedMs)
	continued := c.countVotes(gatewayTimesMs, jumpedMs-pending.SizeMs, jumpedMs-pending.SizeMs, elapsedMs)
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
	maps.Copy(timesMs, g.replica.ReadVoterClocks())
	accepted.WrongNodeIds = slices.DeleteFunc(accepted.WrongNodeIds, func(nodeID uint32) bool {
		_, hasSample := timesMs[nodeID]
		return hasSample
	})
	for nodeID, timeMs := range timesMs {
		errorMs := timeMs - elapsedMs - accepted.OffsetMs
		if !isWithin(errorMs, maxClockErrorMs) && !isWithin(errorMs-accepted.PendingStep.GetSizeMs(), maxClockErrorMs) {
			accepted.WrongNodeIds = append(accepted.WrongNodeIds, nodeID)
		}
	}
	slices.Sort(accepted.WrongNodeIds)
}
