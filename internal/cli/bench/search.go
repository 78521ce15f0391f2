package bench

import "math"

const (
	// searchPrecision is the ratio between a failing and a passing rate at which the search ends.
	searchPrecision = 1.05
	minSearchRate   = 50
	// maxConfirmationCount bounds the full measurements, whose rates fall by confirmationStep each.
	maxConfirmationCount = 8
	confirmationStep     = 0.9
)

// measureFunc runs one measurement and returns its summary.
type measureFunc func(rate float64, isProbe bool) (Summary, error)

// searchMaxRate brackets and bisects the highest passing rate with probes, then confirms it with a full measurement.
func searchMaxRate(startRate float64, measure measureFunc) error {
	rate, err := probeMaxRate(startRate, measure)
	for attempt := 0; err == nil && attempt < maxConfirmationCount; attempt++ {
		var summary Summary
		summary, err = measure(rate, false)
		if summary.MeetsLimits || rate <= minSearchRate {
			break
		}
		rate = math.Round(rate * confirmationStep)
	}
	return err
}

// probeMaxRate returns minSearchRate if no rate passes.
func probeMaxRate(rate float64, measure measureFunc) (float64, error) {
	passingRate, failingRate := 0.0, math.Inf(1)
	for failingRate > max(passingRate*searchPrecision, minSearchRate) && passingRate < maxRate {
		summary, err := measure(rate, true)
		// One stall can fail a short probe far below the capacity, so a failure with few errors is repeated once.
		if err == nil && !summary.MeetsLimits && 100*summary.ErrorCount <= summary.CorrectCount {
			summary, err = measure(rate, true)
		}
		if err != nil {
			return 0, err
		}
		if summary.MeetsLimits {
			passingRate = rate
		} else {
			failingRate = rate
		}
		switch {
		case math.IsInf(failingRate, 1):
			rate = min(2*rate, maxRate)
		case passingRate == 0:
			rate = max(math.Round(rate/2), minSearchRate)
		default:
			rate = math.Round(math.Sqrt(passingRate * failingRate))
		}
	}
	return max(passingRate, minSearchRate), nil
}
