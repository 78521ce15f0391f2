package index

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// leaderClock continues the group's elapsed time and accepted clock with this node's monotonic clock, for one term.
// Elapsed time never runs faster than real time, because each term starts at the last committed value.
type leaderClock struct {
	mutex          sync.Mutex
	term           uint64
	startedAt      time.Time
	startElapsedMs int64
	// accepted is nil until a leader of the group has had clock samples.
	accepted *wire.AcceptedClock
	// isSynchronized reports that accepted has matched the voters' clocks in this term, so a step is not downtime.
	isSynchronized bool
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
		c.accepted, c.isSynchronized = current.AcceptedClock.CloneVT(), false
	}
	if !hasSamples {
		return state.ClockReading{ElapsedMs: elapsedMs},
			rpc.Errorf(rpc.CodeUnavailable, "leader of group %d has no recent clock samples from a quorum", g.id)
	}
	if c.accepted == nil {
		c.accepted = &wire.AcceptedClock{OffsetMs: lowerMs - elapsedMs}
		if current.TimeMs != 0 { // Format 1 followed every jump, so its time is no evidence against earlier clocks.
			c.accepted.OffsetMs = min(current.TimeMs, upperMs) - elapsedMs
		}
	}
	c.followMedian(lowerMs, upperMs, elapsedMs, g.service.clockOrigin.getStepMs(now))
	acceptedMs := elapsedMs + c.accepted.OffsetMs
	nowMs := min(acceptedMs, upperMs, max(lowerMs, acceptedMs-state.MaxClockSkewMs))
	return state.ClockReading{NowMs: nowMs, LatestMs: max(acceptedMs, upperMs, current.TimeMs), ElapsedMs: elapsedMs}, nil
}

// followMedian accepts a small step of the median clock, and records a large one as pending.
func (c *leaderClock) followMedian(lowerMs, upperMs, elapsedMs, localStepMs int64) {
	accepted, isSplit := c.accepted, upperMs-lowerMs > state.MaxClockSkewMs
	acceptedMs := elapsedMs + accepted.OffsetMs
	stepMs := lowerMs - acceptedMs
	if isSplit { // Only the part on which both halves agree is a step.
		stepMs = min(max(acceptedMs, lowerMs), upperMs) - acceptedMs
	}
	isCorrection := stepMs < 0 && c.isSmallStep(stepMs+accepted.LastStepMs)
	switch {
	case c.isSmallStep(stepMs) || isCorrection:
		if !c.isSmallStep(stepMs) {
			accepted.LastStepMs = 0
		}
		accepted.OffsetMs += stepMs
		accepted.PendingStep, c.isSynchronized = nil, c.isSynchronized || !isSplit
	case accepted.PendingStep != nil && c.isSmallStep(stepMs-accepted.PendingStep.SizeMs):
		accepted.PendingStep.SizeMs = stepMs
	default:
		followsJump := accepted.PendingStep.GetSizeMs() > 0 && !accepted.PendingStep.MayBeDowntime
		// This node may have seen the step before it became the leader. Downtime and earlier steps make the sizes differ.
		isWitnessed := !isWithin(localStepMs, state.MaxImmediateStepMs)
		mayBeDowntime := stepMs > 0 && !c.isSynchronized && !followsJump && !isWitnessed
		accepted.PendingStep = &wire.ClockStep{SizeMs: stepMs, StartElapsedMs: elapsedMs, MayBeDowntime: mayBeDowntime}
	}
}

func (c *leaderClock) isSmallStep(stepMs int64) bool {
	return isWithin(stepMs, state.MaxImmediateStepMs) || !c.isSynchronized && stepMs > 0 && stepMs <= state.MaxFailoverStepMs
}

func isWithin(differenceMs, limitMs int64) bool { return max(differenceMs, -differenceMs) <= limitMs }

// stampEntry sets the times of entry. It sets elapsed_ms even if it fails.
func (g *group) stampEntry(entry *wire.IndexEntry) error {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	clock, err := g.updateClock()
	entry.TimeMs, entry.ElapsedMs = clock.NowMs, clock.ElapsedMs
	if clock.IsDisputed() {
		entry.LatestTimeMs = clock.LatestMs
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
		step.GetStartElapsedMs() != committedStep.GetStartElapsedMs()
}
