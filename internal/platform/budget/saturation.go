package budget

import "time"

const (
	// A saturated cluster leaves about an eighth of its cores idle, between its threads' wakeups.
	saturatedIdleFraction    = 0.17
	saturationSampleInterval = 150 * time.Millisecond
	// An older sample says nothing about the present.
	maxSaturationSampleAge = 2 * time.Second

	minSaturationFactor = 1.0 / 4
	// Work is deferred for at most maxDeferral at a time. In the long run it is deferred for at most a third of the time.
	maxDeferral          = 20 * time.Second
	deferralRecoveryRate = 0.5
)

// saturation defers background work, even below its minimum share, while the cores of a node with requests are full.
// That lets a backlog drain. The deferral is bounded, so work also finishes in a lasting overload.
type saturation struct {
	coreTimes CoreTimes
	sampledAt time.Time
	reduction float64       // 1 minus the factor
	deferred  time.Duration // that has not been recovered
	// isExhausted lasts from maxDeferral until half of that is recovered.
	isExhausted bool
}

// updateFactor returns the fraction of its share that work may use now.
func (s *saturation) updateFactor(now time.Time, readCoreTimes func() CoreTimes) float64 {
	elapsed := now.Sub(s.sampledAt)
	if elapsed < saturationSampleInterval {
		return 1 - s.reduction
	}
	previous := s.coreTimes
	s.coreTimes, s.sampledAt = readCoreTimes(), now
	isRecent := elapsed < maxSaturationSampleAge
	if isRecent && s.reduction > 0 {
		s.deferred += elapsed
	} else {
		s.deferred = max(s.deferred-time.Duration(deferralRecoveryRate*float64(elapsed)), 0)
	}
	s.isExhausted = s.deferred >= maxDeferral || s.isExhausted && s.deferred > maxDeferral/2
	switch {
	case !isRecent || s.isExhausted:
		s.reduction = 0
	case s.coreTimes.hasLessIdleSince(previous, saturatedIdleFraction):
		s.reduction = 1 - minSaturationFactor
	default:
		s.reduction = 1 - min(2*(1-s.reduction), 1)
	}
	return 1 - s.reduction
}
