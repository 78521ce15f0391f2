package clocks

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// StepDelayMs is how long a pending step must last before it is accepted.
	StepDelayMs = 600_000
	// DowntimeDelayMs replaces StepDelayMs for a step that is small, or that downtime explains.
	DowntimeDelayMs = 30_000
	// MaxUnconfirmedStepMs is the largest step forward that is accepted without an operator. Clocks that are all ahead
	// alike look like downtime, and would otherwise expire every key that has an expiry.
	MaxUnconfirmedStepMs = 7 * 24 * 3_600_000
	// maxConfirmationErrorMs is how far an operator's statement of the time may be from the voters' clocks.
	maxConfirmationErrorMs = 60_000
)

// followMedian accepts a small step of the median clock, and records a large one as pending. localStepMs is the sum of
// the steps of this node's wall clock.
func (l *Leader) followMedian(lowerMs, upperMs, localStepMs int64) {
	accepted, pending, elapsedMs := l.accepted, l.accepted.PendingStep, l.reading.ElapsedMs
	acceptedMs, isSplit := l.getAcceptedMs(), upperMs-lowerMs > MaxSkewMs
	stepMs := lowerMs - acceptedMs
	if isSplit { // Only the part on which both halves agree is a step.
		stepMs = min(max(acceptedMs, lowerMs), upperMs) - acceptedMs
	}
	l.followDrift()
	isImmediate, includesOutage := l.isImmediateStep(stepMs), !l.isSynchronized && accepted.HasGatewayClocks
	isCorrection := stepMs < 0 && accepted.LastStepMs > 0 && l.isSmallStep(stepMs+accepted.LastStepMs) &&
		!l.isStepContradicted(acceptedMs, stepMs)
	switch {
	case isImmediate || isCorrection:
		accepted.OffsetMs += stepMs
		if !isImmediate {
			accepted.LastStepMs = 0
			l.resetReference()
		}
		if !isImmediate || !l.isSynchronized {
			l.anchorOffsetMs = accepted.OffsetMs
		}
		l.isSynchronized = l.isSynchronized || !isSplit && !accepted.IsContradicted
		if !isSplit || !l.doesJumpExplain(upperMs-lowerMs) {
			accepted.PendingStep = nil
		} else if elapsedMs-pending.StartElapsedMs >= DowntimeDelayMs/2 {
			// The next leader must know the jump when a voter returns, but not accept it while only half show it.
			pending.StartElapsedMs = elapsedMs
		}
	case pending != nil && l.isSmallStep(stepMs-pending.SizeMs):
		pending.SizeMs, pending.IncludesOutage = stepMs, pending.IncludesOutage || includesOutage
	default:
		followsJump := pending.GetSizeMs() > MaxImmediateStepMs && !pending.MayBeDowntime
		// This node may have seen the step before it became the leader. Downtime and earlier steps make the sizes differ.
		// A smaller local step, such as a correction at boot, explains no more than a change of leader accepts at once.
		isObserved := !isWithin(localStepMs, MaxFailoverStepMs)
		accepted.PendingStep = &wire.ClockStep{
			SizeMs: stepMs, StartElapsedMs: elapsedMs, IsContradicted: pending.GetIsContradicted(), IncludesOutage: includesOutage,
			MayBeDowntime: stepMs > 0 && !l.isSynchronized && !followsJump && !isObserved,
		}
	}
}

// doesJumpExplain reports whether two medians differ because only one of them has the pending jump.
func (l *Leader) doesJumpExplain(spreadMs int64) bool {
	pending := l.accepted.PendingStep
	return pending != nil && !pending.MayBeDowntime && isWithin(spreadMs-abs(pending.SizeMs), MaxJitterMs)
}

func (l *Leader) followDrift() {
	limitMs := (l.reading.ElapsedMs - l.anchorElapsedMs) / driftPeriodMs
	l.anchorOffsetMs += min(max(l.accepted.OffsetMs-l.anchorOffsetMs, -limitMs), limitMs)
	l.referenceOffsetMs -= min(max(l.getReferenceLeadMs(), -limitMs), limitMs)
	l.anchorElapsedMs += limitMs * driftPeriodMs
}

func (l *Leader) isImmediateStep(stepMs int64) bool {
	if l.isSynchronized {
		return isWithin(l.accepted.OffsetMs+stepMs-l.anchorOffsetMs, MaxJitterMs)
	}
	return l.isSmallStep(stepMs)
}

func (l *Leader) isSmallStep(stepMs int64) bool {
	return isWithin(stepMs, MaxImmediateStepMs) || !l.isSynchronized && stepMs > 0 && stepMs <= MaxFailoverStepMs
}

// ReviewStep accepts a pending step that has lasted, and returns its size or 0. The caller repeats it regularly.
// A group that isUnused has no key to protect, and may have been created under wrong clocks, so it accepts any step.
func (l *Leader) ReviewStep(isUnused bool) (acceptedStepMs int64) {
	defer l.updateChecksum()
	l.recordWrongClocks()
	l.recordWitnessStarts()
	step := l.accepted.PendingStep
	if step == nil || l.awaitingSinceMs != 0 {
		return 0
	}
	isContradicted := l.isPendingStepContradicted()
	if step.IsContradicted && !isContradicted {
		step.StartElapsedMs = l.reading.ElapsedMs
	}
	step.IsContradicted = isContradicted
	if isUnused || !isContradicted && step.SizeMs <= MaxUnconfirmedStepMs && l.reading.ElapsedMs >= l.getStepDeadlineMs() {
		return l.acceptStep()
	}
	return 0
}

// isStepContradicted reports that half of the gateways' clocks show less than half of a step from acceptedMs, or that
// a group that relies on them has no sample.
func (l *Leader) isStepContradicted(acceptedMs, stepMs int64) bool {
	timesMs, toleranceMs := l.readGatewayTimes(), abs(stepMs)/2
	if len(timesMs) == 0 {
		return l.accepted.HasGatewayClocks
	}
	if excessCount := timesMs.countNearExcess(acceptedMs, toleranceMs); excessCount != 0 {
		return excessCount > 0
	}
	for nodeID, timeMs := range timesMs { // A clock has no vote in a tie if it shows the whole step, apart from its logged error.
		errorMs := l.getGatewayErrorMs(nodeID)
		if errorMs != 0 && isWithin(timeMs-acceptedMs, toleranceMs) && isWithin(timeMs-errorMs-acceptedMs-stepMs, MaxErrorMs) {
			return false
		}
	}
	return true
}

func (l *Leader) isPendingStepContradicted() bool {
	step, earlierMs := l.accepted.PendingStep, int64(0)
	// A contradiction that has ended may have split the downtime. The gateways judge all of it, whichever reported first.
	if !l.isSynchronized && !l.accepted.IsContradicted && step.MayBeDowntime {
		earlierMs = l.acceptedStepMs
	}
	return l.isStepContradicted(l.getAcceptedMs()-earlierMs, step.SizeMs+earlierMs) || l.addsToSmallSteps(step.SizeMs)
}

// getStepDeadlineMs returns the elapsed time at which the pending step is accepted.
func (l *Leader) getStepDeadlineMs() int64 {
	step := l.accepted.PendingStep
	if l.isStepDowntime() || isWithin(step.SizeMs, MaxImmediateStepMs) {
		return step.StartElapsedMs + DowntimeDelayMs
	}
	// After a wrong step back, new TTLs would end early by its size. So it must also last that long.
	return step.StartElapsedMs + max(StepDelayMs, -step.SizeMs)
}

// isStepDowntime reports a pending step that no leader saw happen, and for which no voter's clock shows a shorter downtime.
func (l *Leader) isStepDowntime() bool {
	step := l.accepted.PendingStep
	if !step.GetMayBeDowntime() {
		return false
	}
	for _, timeMs := range l.members.ReadVoterClocks() {
		if downtimeMs := timeMs - l.reading.NowMs; downtimeMs > -MaxImmediateStepMs && downtimeMs < step.SizeMs-MaxImmediateStepMs {
			return false
		}
	}
	return true
}

// acceptStep returns the size of the pending step, or 0 without one.
func (l *Leader) acceptStep() (stepMs int64) {
	accepted := l.accepted
	if accepted.PendingStep == nil {
		return 0
	}
	stepMs = accepted.PendingStep.SizeMs
	accepted.OffsetMs, accepted.LastStepMs, accepted.PendingStep = accepted.OffsetMs+stepMs, stepMs, nil
	l.anchorOffsetMs, l.acceptedStepMs = accepted.OffsetMs, max(0, l.acceptedStepMs+stepMs)
	if !isWithin(l.getReferenceLeadMs(), MaxErrorMs) {
		l.resetReference()
	}
	return stepMs
}

// ConfirmTime accepts the voters' time if it is near an operator's timeMs, and returns the size of that step.
func (l *Leader) ConfirmTime(timeMs int64) (acceptedStepMs int64, err error) {
	defer l.updateChecksum()
	medianMs := l.getAcceptedMs() + l.accepted.PendingStep.GetSizeMs()
	if l.isOutageUnknown() {
		medianMs = l.input.LowerMs
	}
	if !isWithin(medianMs-timeMs, maxConfirmationErrorMs) {
		return 0, fmt.Errorf("time is %s, but the median clock shows %s; expected at most %d s between them",
			formatTime(timeMs), formatTime(medianMs), maxConfirmationErrorMs/1000)
	}
	if l.isOutageUnknown() {
		l.accepted.PendingStep, l.accepted.IsContradicted = &wire.ClockStep{SizeMs: medianMs - l.getAcceptedMs()}, false
		l.isSynchronized, l.awaitingSinceMs, l.gatewayDifferenceMs = true, 0, 0
	}
	acceptedStepMs = l.acceptStep()
	l.resetReference()
	l.recordWrongClocks()
	return acceptedStepMs, nil
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

// BuildReport omits downtime that will be accepted soon, unless the group hasUndecidedKey until then.
func (l *Leader) BuildReport(hasUndecidedKey bool) *wire.ClockReport {
	step := l.accepted.PendingStep
	report := &wire.ClockReport{NeedsConfirmation: step.GetSizeMs() > MaxUnconfirmedStepMs && !l.isPendingStepContradicted()}
	if !isWithin(step.GetSizeMs(), MaxSkewMs) &&
		(report.NeedsConfirmation || !l.isStepDowntime() || hasUndecidedKey || l.isPendingStepContradicted()) {
		report.StepMs, report.RemainingMs = step.SizeMs, max(0, l.getStepDeadlineMs()-l.reading.ElapsedMs)
	}
	if l.gatewayDifferenceMs != 0 {
		report.StepMs, report.NeedsConfirmation = l.gatewayDifferenceMs, false
	}
	expectedMs := l.getAcceptedMs()
	if l.awaitingSinceMs != 0 {
		expectedMs = l.input.LowerMs
	} else if step.GetMayBeDowntime() {
		expectedMs += step.SizeMs
	}
	timesMs := l.members.ReadVoterClocks()
	for _, nodeID := range slices.Sorted(maps.Keys(timesMs)) {
		if offsetMs := timesMs[nodeID] - expectedMs; !isWithin(offsetMs, MaxErrorMs) {
			report.WrongClocks = append(report.WrongClocks, &wire.ClockOffset{NodeId: nodeID, OffsetMs: offsetMs})
		}
	}
	return report
}
