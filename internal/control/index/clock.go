package index

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	// maxJitterMs is how far a synchronized leader follows the median away from its anchor. A sample lags by up to 1 s.
	maxJitterMs = 1500
	// maxSamplingTime, with that lag, keeps the error of the first anchor below maxJitterMs.
	maxSamplingTime = 400 * time.Millisecond
	// The anchor follows the drift of the clocks by 1 ms per driftPeriodMs.
	driftPeriodMs = 1000
)

// leaderClock continues the group's elapsed time and accepted clock with this node's monotonic clock, for one term.
// Elapsed time never runs faster than real time, because each term starts at the last committed value.
type leaderClock struct {
	mutex          sync.Mutex
	term           uint64
	startedAt      time.Time
	startElapsedMs int64
	// startTimeMs is what the accepted clock showed at the start of the term, which precedes any outage.
	startTimeMs int64
	// accepted is nil until a leader of the group has had clock samples.
	accepted *wire.AcceptedClock
	// isSynchronized reports that accepted has matched the voters' clocks in this term, so a step is not downtime.
	isSynchronized bool
	// The anchor is the offset of that match. Steps are measured from it, so that small ones cannot add up.
	anchorOffsetMs, anchorElapsedMs int64
	// awaitingSinceMs is the elapsed time since which the leader lacks a gateway's sample to measure the outage, or 0.
	awaitingSinceMs int64
	// gatewayDifferenceMs is how far the voters are ahead of the gateways that contradict them on the outage.
	gatewayDifferenceMs int64
	// countedStepMs is the sum of the pending steps that have counted in this term.
	countedStepMs int64
}

// clockOrigin is a reading of this node's monotonic and wall clocks at its start.
type clockOrigin struct {
	startedAt time.Time
	unixMs    int64
}

func newClockOrigin(now time.Time) clockOrigin { return clockOrigin{now, now.UnixMilli()} }

// getStepMs returns the sum of the wall clock's steps since the origin.
func (o clockOrigin) getStepMs(now time.Time) int64 {
	return now.UnixMilli() - o.unixMs - now.Sub(o.startedAt).Milliseconds()
}

// readClock sets ElapsedMs even if it fails.
func (g *group) readClock() (state.ClockReading, error) {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	return g.updateClock()
}

// updateClock is readClock for a caller that holds g.clock.mutex.
func (g *group) updateClock() (state.ClockReading, error) {
	// The samples are read first, so that a pause of the process cannot put the accepted clock ahead.
	sampledAt := g.service.options.Runtime.Now()
	lowerMs, upperMs, hasSamples := g.replica.MedianTime()
	status, err := g.checkLeadership()
	c, current, now := &g.clock, g.machine.GetSummary(), g.service.options.Runtime.Now()
	committedMs := max(1, current.GetElapsedMs())
	if err != nil {
		return state.ClockReading{ElapsedMs: committedMs}, err
	}
	elapsedMs := c.startElapsedMs + now.Sub(c.startedAt).Milliseconds()
	if c.term != status.Term || elapsedMs < committedMs {
		c.term, c.startedAt, c.startElapsedMs, elapsedMs = status.Term, now, committedMs, committedMs
		c.accepted, c.isSynchronized, c.anchorElapsedMs = current.AcceptedClock.CloneVT(), false, committedMs
		c.awaitingSinceMs, c.gatewayDifferenceMs, c.countedStepMs, c.startTimeMs = 0, 0, 0, committedMs+c.accepted.GetOffsetMs()
	}
	if !hasSamples || !c.isSynchronized && now.Sub(sampledAt) > maxSamplingTime {
		return state.ClockReading{ElapsedMs: elapsedMs},
			rpc.Errorf(rpc.CodeUnavailable, "leader of group %d has no recent clock samples from a quorum", g.id)
	}
	isFirstReading := c.accepted == nil
	if isFirstReading {
		c.accepted = &wire.AcceptedClock{OffsetMs: lowerMs - elapsedMs}
		if current.TimeMs != 0 { // Format 1 followed every jump, so its time is no evidence against earlier clocks.
			c.accepted.OffsetMs = min(current.TimeMs, upperMs) - elapsedMs
		}
	}
	c.accepted.HasGatewayClocks = c.accepted.HasGatewayClocks || len(g.service.gatewayClocks.readTimesMs(now)) > 0
	voterUpperMs := upperMs
	if c.isSynchronized || isFirstReading {
		g.followMedian(now, lowerMs, upperMs, elapsedMs, g.service.clockOrigin.getStepMs(now))
	} else {
		lowerMs, upperMs = g.measureOutage(now, lowerMs, upperMs, elapsedMs)
	}
	acceptedMs := elapsedMs + c.accepted.OffsetMs
	isDisputed := !isWithin(lowerMs-acceptedMs, state.MaxClockSkewMs) || !isWithin(upperMs-acceptedMs, state.MaxClockSkewMs)
	if isDisputed && c.isSynchronized { // Otherwise the accepted clock may have missed an outage.
		// The monotonic clock and most gateways agree on the time, so the voters' clocks are the wrong ones.
		if nearCount, farCount := g.service.gatewayClocks.countNear(now, acceptedMs, state.MaxClockSkewMs); nearCount > farCount {
			lowerMs, upperMs, voterUpperMs = acceptedMs, acceptedMs, acceptedMs
		}
	}
	nowMs := min(acceptedMs, voterUpperMs, max(lowerMs, acceptedMs-state.MaxClockSkewMs))
	return state.ClockReading{NowMs: nowMs, LatestMs: max(acceptedMs, upperMs, current.TimeMs), ElapsedMs: elapsedMs}, nil
}

// doesJumpExplain reports whether two medians differ because only one of them has the pending jump.
func (c *leaderClock) doesJumpExplain(spreadMs int64) bool {
	pending := c.accepted.PendingStep
	return pending != nil && !pending.MayBeDowntime && isWithin(spreadMs-max(pending.SizeMs, -pending.SizeMs), maxJitterMs)
}

// followMedian accepts a small step of the median clock, and records a large one as pending. It requires g.clock.mutex.
func (g *group) followMedian(now time.Time, lowerMs, upperMs, elapsedMs, localStepMs int64) {
	c := &g.clock
	accepted, isSplit := c.accepted, upperMs-lowerMs > state.MaxClockSkewMs
	acceptedMs := elapsedMs + accepted.OffsetMs
	stepMs := lowerMs - acceptedMs
	if isSplit { // Only the part on which both halves agree is a step.
		stepMs = min(max(acceptedMs, lowerMs), upperMs) - acceptedMs
	}
	c.followDrift(elapsedMs)
	isImmediate, includesOutage := c.isImmediateStep(stepMs), !c.isSynchronized && accepted.HasGatewayClocks
	isCorrection := stepMs < 0 && accepted.LastStepMs > 0 && c.isSmallStep(stepMs+accepted.LastStepMs) &&
		!g.isStepContradicted(now, acceptedMs, stepMs)
	switch {
	case isImmediate || isCorrection:
		accepted.OffsetMs += stepMs
		if !isImmediate {
			accepted.LastStepMs = 0
		}
		if !isImmediate || !c.isSynchronized {
			c.anchorOffsetMs = accepted.OffsetMs
		}
		c.isSynchronized = c.isSynchronized || !isSplit && !accepted.IsContradicted
		if !isSplit || !c.doesJumpExplain(upperMs-lowerMs) {
			accepted.PendingStep = nil
		} else if elapsedMs-accepted.PendingStep.StartElapsedMs >= downtimeDelayMs/2 {
			// The next leader must know the jump when a voter returns, but it must not count while only half show it.
			accepted.PendingStep.StartElapsedMs = elapsedMs
		}
	case accepted.PendingStep != nil && c.isSmallStep(stepMs-accepted.PendingStep.SizeMs):
		accepted.PendingStep.SizeMs = stepMs
		accepted.PendingStep.IncludesOutage = accepted.PendingStep.IncludesOutage || includesOutage
	default:
		followsJump := accepted.PendingStep.GetSizeMs() > state.MaxImmediateStepMs && !accepted.PendingStep.MayBeDowntime
		// This node may have seen the step before it became the leader. Downtime and earlier steps make the sizes differ.
		// A smaller local step, such as a correction at boot, explains no more than a change of leader accepts at once.
		isWitnessed := !isWithin(localStepMs, state.MaxFailoverStepMs)
		mayBeDowntime := stepMs > 0 && !c.isSynchronized && !followsJump && !isWitnessed
		accepted.PendingStep = &wire.ClockStep{
			SizeMs: stepMs, StartElapsedMs: elapsedMs, MayBeDowntime: mayBeDowntime, IsContradicted: accepted.PendingStep.GetIsContradicted(),
			IncludesOutage: includesOutage,
		}
	}
}

func (c *leaderClock) followDrift(elapsedMs int64) {
	limitMs := (elapsedMs - c.anchorElapsedMs) / driftPeriodMs
	c.anchorOffsetMs += min(max(c.accepted.OffsetMs-c.anchorOffsetMs, -limitMs), limitMs)
	c.anchorElapsedMs += limitMs * driftPeriodMs
}

func (c *leaderClock) isImmediateStep(stepMs int64) bool {
	if c.isSynchronized {
		return isWithin(c.accepted.OffsetMs+stepMs-c.anchorOffsetMs, maxJitterMs)
	}
	return c.isSmallStep(stepMs)
}

func (c *leaderClock) isSmallStep(stepMs int64) bool {
	return isWithin(stepMs, state.MaxImmediateStepMs) || !c.isSynchronized && stepMs > 0 && stepMs <= state.MaxFailoverStepMs
}

func isWithin(differenceMs, limitMs int64) bool { return max(differenceMs, -differenceMs) <= limitMs }

// stampEntry sets the times of entry. It sets elapsed_ms even if it fails.
func (g *group) stampEntry(entry *wire.IndexEntry, hasTTL bool) error {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	var lagMs int64
	if hasTTL {
		lagMs = g.replica.GetMedianLagMs() // A TTL that counted from a lagging time would end early once the delay ends.
	}
	clock, err := g.updateClock()
	entry.TimeMs, entry.ElapsedMs = clock.NowMs, clock.ElapsedMs
	if clock.IsDisputed() {
		entry.LatestTimeMs = clock.LatestMs + lagMs
	} else if lagMs > 0 {
		entry.LatestTimeMs = clock.NowMs + lagMs
	}
	if err == nil && g.clock.differsFrom(g.machine.GetSummary().AcceptedClock) {
		entry.AcceptedClock = g.clock.accepted.CloneVT()
	}
	return err
}

// differsFrom ignores the jitter of samples, so that few entries carry the accepted clock.
func (c *leaderClock) differsFrom(committed *wire.AcceptedClock) bool {
	step, committedStep := c.accepted.PendingStep, committed.GetPendingStep()
	return committed == nil || !isWithin(c.accepted.OffsetMs-committed.OffsetMs, state.MaxClockSkewMs) ||
		!isWithin(step.GetSizeMs()-committedStep.GetSizeMs(), state.MaxClockSkewMs) ||
		step.GetStartElapsedMs() != committedStep.GetStartElapsedMs() || step.GetIsContradicted() != committedStep.GetIsContradicted() ||
		c.accepted.HasGatewayClocks != committed.HasGatewayClocks || c.accepted.IsContradicted != committed.IsContradicted ||
		!slices.Equal(c.accepted.WrongNodeIds, committed.WrongNodeIds) ||
		!slices.EqualFunc(c.accepted.GatewayErrors, committed.GatewayErrors, func(current, logged *wire.ClockOffset) bool {
			return current.NodeId == logged.NodeId && isWithin(current.OffsetMs-logged.OffsetMs, state.MaxClockSkewMs)
		})
}
