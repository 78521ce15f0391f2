package index

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	// A pending step counts once it has lasted stepDelayMs, or downtimeDelayMs if it is small, or downtime explains it.
	stepDelayMs     = 600_000
	downtimeDelayMs = 30_000
	// maxIdleMs bounds the elapsed time that is not committed, which a change of leader loses.
	maxIdleMs = 5000
	// maxConfirmationErrorMs is how far an operator's statement of the time may be from the voters' clocks.
	maxConfirmationErrorMs = 60_000
	// maxClockErrorMs is the error above which a voter's clock is reported. A sample may lag by half of it.
	maxClockErrorMs = 2000
)

// maintainClock accepts a step that has lasted, and commits the time of an idle group.
func (g *group) maintainClock() {
	g.clock.mutex.Lock()
	clock, err := g.updateClock()
	current := g.machine.GetSummary()
	// A group without a range or a head has no key to protect, and may have been created under wrong clocks.
	isUnused := len(current.Ownership.Spans) == 0 && current.KeyCount == 0 && state.IsSettled(current.Ownership.Move)
	if err == nil {
		g.recordWrongClocks(clock.ElapsedMs)
	}
	if step := g.clock.accepted.GetPendingStep(); err == nil && step != nil && g.clock.awaitingSinceMs == 0 {
		isContradicted := g.isPendingStepContradicted(clock)
		if step.IsContradicted && !isContradicted {
			step.StartElapsedMs = clock.ElapsedMs
		}
		if step.IsContradicted = isContradicted; isUnused || !isContradicted && clock.ElapsedMs >= g.getStepDeadlineMs(clock) {
			g.acceptStep()
		}
	}
	isDue := clock.ElapsedMs-current.GetElapsedMs() >= maxIdleMs || err == nil && g.clock.differsFrom(current.AcceptedClock)
	g.clock.mutex.Unlock()
	if isDue {
		g.propose(&wire.IndexEntry{}, func(any, error) {})
	}
}

// isStepContradicted reports that half of the gateways' clocks show less than half of a step from acceptedMs, or that
// a group that relies on them hears none. It requires g.clock.mutex.
func (g *group) isStepContradicted(now time.Time, acceptedMs, stepMs int64) bool {
	toleranceMs := max(stepMs, -stepMs) / 2
	nearCount, farCount := g.service.gatewayClocks.countNear(now, acceptedMs, toleranceMs)
	if nearCount+farCount == 0 {
		return g.clock.accepted.HasGatewayClocks
	}
	if nearCount == farCount { // A clock does not count in a tie if it shows the whole step, apart from its logged error.
		for nodeID, timeMs := range g.service.gatewayClocks.readTimesMs(now) {
			errorMs := g.clock.getGatewayErrorMs(nodeID)
			if errorMs != 0 && isWithin(timeMs-acceptedMs, toleranceMs) && isWithin(timeMs-errorMs-acceptedMs-stepMs, maxClockErrorMs) {
				nearCount--
			}
		}
	}
	return nearCount >= farCount
}

// isPendingStepContradicted requires g.clock.mutex and a pending step.
func (g *group) isPendingStepContradicted(clock state.ClockReading) bool {
	c, countedMs := &g.clock, int64(0)
	// A dispute that has ended may have split the downtime. The gateways judge all of it, whichever was heard first.
	if !c.isSynchronized && !c.accepted.IsContradicted && c.accepted.PendingStep.MayBeDowntime {
		countedMs = c.countedStepMs
	}
	return g.isStepContradicted(g.service.options.Runtime.Now(), clock.ElapsedMs+c.accepted.OffsetMs-countedMs, c.accepted.PendingStep.SizeMs+countedMs)
}

// getStepDeadlineMs returns the elapsed time at which the pending step counts. It requires g.clock.mutex.
func (g *group) getStepDeadlineMs(clock state.ClockReading) int64 {
	step := g.clock.accepted.PendingStep
	if g.isStepDowntime(clock) || isWithin(step.SizeMs, state.MaxImmediateStepMs) {
		return step.StartElapsedMs + downtimeDelayMs
	}
	// After a wrong step back, new TTLs would end early by its size. So it must also last that long.
	return step.StartElapsedMs + max(stepDelayMs, -step.SizeMs)
}

// isStepDowntime reports a pending step that no leader saw happen, and for which no voter's clock shows a shorter
// downtime. It requires g.clock.mutex.
func (g *group) isStepDowntime(clock state.ClockReading) bool {
	step := g.clock.accepted.PendingStep
	if !step.GetMayBeDowntime() {
		return false
	}
	for _, timeMs := range g.replica.ReadVoterClocks() {
		if downtimeMs := timeMs - clock.NowMs; downtimeMs > -state.MaxImmediateStepMs && downtimeMs < step.SizeMs-state.MaxImmediateStepMs {
			return false
		}
	}
	return true
}

// acceptStep requires g.clock.mutex and a pending step.
func (g *group) acceptStep() {
	accepted, stepMs := g.clock.accepted, g.clock.accepted.PendingStep.SizeMs
	accepted.OffsetMs, accepted.LastStepMs, accepted.PendingStep = accepted.OffsetMs+stepMs, stepMs, nil
	g.clock.anchorOffsetMs, g.clock.countedStepMs = accepted.OffsetMs, max(0, g.clock.countedStepMs+stepMs)
	g.service.options.Logger.Info("accepted a step of the median clock", "group_id", g.id, "step_ms", stepMs)
}

// ConfirmTime serves wire.ConfirmTime.
func (s *Service) ConfirmTime(request *wire.ConfirmTimeRequest, reply func(*wire.Empty, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil {
		err = g.confirmTime(request.TimeMs)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	s.commitCommand(request.GroupId, &wire.IndexEntry{}, reply)
}

func (g *group) confirmTime(timeMs int64) error {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	clock, err := g.updateClock()
	if err != nil {
		return err
	}
	c, accepted := &g.clock, g.clock.accepted
	acceptedMs, isOutageUnknown := clock.ElapsedMs+accepted.OffsetMs, c.isOutageUnknown()
	medianMs := acceptedMs + accepted.PendingStep.GetSizeMs()
	if lowerMs, _, ok := g.replica.MedianTime(); ok && isOutageUnknown {
		medianMs = lowerMs
	}
	if !isWithin(medianMs-timeMs, maxConfirmationErrorMs) {
		return rpc.Errorf(rpc.CodeInvalid, "time is %s, but the median clock of group %d shows %s; expected at most %d s between them",
			formatTime(timeMs), g.id, formatTime(medianMs), maxConfirmationErrorMs/1000)
	}
	if isOutageUnknown { // The operator decides for the voters.
		accepted.PendingStep, accepted.IsContradicted = &wire.ClockStep{SizeMs: medianMs - acceptedMs}, false
		c.isSynchronized, c.awaitingSinceMs, c.gatewayDifferenceMs = true, 0, 0
	}
	if accepted.PendingStep != nil {
		g.acceptStep()
	}
	g.recordWrongClocks(clock.ElapsedMs)
	return nil
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

// reportClocks returns nil without clock samples.
func (g *group) reportClocks() *wire.ClockReport {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	clock, err := g.updateClock()
	if err != nil {
		return nil
	}
	report, step, isDowntime := &wire.ClockReport{}, g.clock.accepted.PendingStep, g.isStepDowntime(clock)
	if !isWithin(step.GetSizeMs(), state.MaxClockSkewMs) && (!isDowntime || g.maintainer.hasUndecidedKey.Load() || g.isPendingStepContradicted(clock)) {
		report.StepMs, report.RemainingMs = step.SizeMs, max(0, g.getStepDeadlineMs(clock)-clock.ElapsedMs)
	}
	if g.clock.gatewayDifferenceMs != 0 {
		report.StepMs = g.clock.gatewayDifferenceMs
	}
	expectedMs := clock.ElapsedMs + g.clock.accepted.OffsetMs
	if lowerMs, _, ok := g.replica.MedianTime(); ok && g.clock.awaitingSinceMs != 0 {
		expectedMs = lowerMs
	} else if step.GetMayBeDowntime() {
		expectedMs += step.SizeMs
	}
	clocks := g.replica.ReadVoterClocks()
	for _, nodeID := range slices.Sorted(maps.Keys(clocks)) {
		if offsetMs := clocks[nodeID] - expectedMs; !isWithin(offsetMs, maxClockErrorMs) {
			report.WrongClocks = append(report.WrongClocks, &wire.ClockOffset{NodeId: nodeID, OffsetMs: offsetMs})
		}
	}
	return report
}
