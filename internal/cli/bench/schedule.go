package bench

import (
	"math/rand/v2"
	"slices"
	"time"
)

type scheduledRequest struct {
	scheduledAt int64
	seed        uint64
	kind        operation
}

// phase is a part of a schedule with constant rates.
type phase struct {
	during interval
	// rates are in requests per second.
	rates [operationCount]float64
}

// planPhases returns the warmup, which ends where measured starts, and then measured, split where bursts start and end.
func planPhases(workload *Workload, rate float64, warmup time.Duration, measured interval) []phase {
	var baseRates [operationCount]float64
	for kind, name := range operationNames {
		baseRates[kind] = workload.Mix[name]
	}
	scale := rate / sumWeights(baseRates[:])
	for kind := range baseRates {
		baseRates[kind] *= scale
	}
	fractions := []float64{0, 1}
	for _, burst := range workload.Bursts {
		fractions = append(fractions, burst.AtFraction, min(burst.AtFraction+burst.LengthFraction, 1))
	}
	slices.Sort(fractions)
	convertFraction := func(fraction float64) int64 {
		return measured.start + int64(fraction*float64(measured.end-measured.start))
	}
	phases := []phase{{during: interval{measured.start - int64(warmup), measured.start}, rates: baseRates}}
	for i, fraction := range fractions[:len(fractions)-1] {
		next := phase{during: interval{convertFraction(fraction), convertFraction(fractions[i+1])}, rates: baseRates}
		for _, burst := range workload.Bursts {
			if fraction >= burst.AtFraction && fraction < burst.AtFraction+burst.LengthFraction {
				next.applyBurst(burst)
			}
		}
		phases = append(phases, next)
	}
	return phases
}

func (p *phase) applyBurst(burst Burst) {
	for kind, name := range operationNames {
		if burst.Operation == allOperations || burst.Operation == name {
			p.rates[kind] *= burst.RateMultiplier
		}
	}
}

// generateRequests emits Poisson arrivals until emit returns false. They never depend on the clock or on answers.
func generateRequests(phases []phase, random *rand.Rand, emit func(scheduledRequest) bool) {
	for _, current := range phases {
		totalRate := sumWeights(current.rates[:])
		if totalRate == 0 {
			continue
		}
		kinds := newAliasTable(current.rates[:])
		meanGap, length := float64(time.Second)/totalRate, float64(current.during.end-current.during.start)
		for offset := random.ExpFloat64() * meanGap; offset < length; offset += random.ExpFloat64() * meanGap {
			next := scheduledRequest{scheduledAt: current.during.start + int64(offset), seed: random.Uint64(), kind: operation(kinds.sample(random.Uint64()))}
			if !emit(next) {
				return
			}
		}
	}
}
