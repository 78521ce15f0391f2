package bench

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// aliasTable samples a discrete distribution in constant time with one memory access (Vose's method).
type aliasTable []aliasEntry

type aliasEntry struct{ threshold, alias uint32 }

// newAliasTable overwrites weights, which must have a positive sum.
func newAliasTable(weights []float64) aliasTable {
	scale := float64(len(weights)) / sumWeights(weights)
	table := make(aliasTable, len(weights))
	var underfull, overfull []uint32
	for i := range weights {
		weights[i] *= scale
		table[i].alias = uint32(i)
		if weights[i] < 1 {
			underfull = append(underfull, uint32(i))
		} else {
			overfull = append(overfull, uint32(i))
		}
	}
	for len(underfull) > 0 && len(overfull) > 0 {
		small, large := underfull[len(underfull)-1], overfull[len(overfull)-1]
		underfull = underfull[:len(underfull)-1]
		table[small] = aliasEntry{threshold: uint32(max(weights[small], 0) * math.MaxUint32), alias: large}
		weights[large] -= 1 - weights[small]
		if weights[large] < 1 {
			overfull = overfull[:len(overfull)-1]
			underfull = append(underfull, large)
		}
	}
	return table
}

// sample maps 64 random bits to an index.
func (t aliasTable) sample(random uint64) int {
	index, fraction := bits.Mul64(random, uint64(len(t)))
	if entry := t[index]; uint32(fraction>>32) >= entry.threshold {
		return int(entry.alias)
	}
	return int(index)
}

func sumWeights(weights []float64) float64 {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	return total
}

// computeZipfShares returns the probability of each of count ranks.
func computeZipfShares(count int, exponent float64) []float64 {
	shares := make([]float64, count)
	for rank := range shares {
		shares[rank] = math.Pow(float64(rank+1), -exponent)
	}
	total := sumWeights(shares)
	for rank := range shares {
		shares[rank] /= total
	}
	return shares
}

// zipfSampler draws ranks from the distribution of computeZipfShares in constant memory, by rejection-inversion.
// The sampler of math/rand needs an exponent above 1.
type zipfSampler struct {
	count, exponent  float64
	minArea, maxArea float64
}

func newZipfSampler(count int, exponent float64) zipfSampler {
	z := zipfSampler{count: float64(count), exponent: exponent}
	z.minArea, z.maxArea = z.computeArea(1.5)-1, z.computeArea(z.count+0.5)
	return z
}

// computeArea integrates t^-exponent from 1 to x.
func (z zipfSampler) computeArea(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z zipfSampler) invertArea(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p((1-z.exponent)*area) / (1 - z.exponent))
}

// sample returns a rank from 0. The area around each rank is at least its weight, and the excess is rejected.
func (z zipfSampler) sample(random *rand.Rand) int {
	for {
		area := z.minArea + random.Float64()*(z.maxArea-z.minArea)
		rank := min(max(math.Round(z.invertArea(area)), 1), z.count)
		if area >= z.computeArea(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}

// permuteIndex is a bijection on the integers below count that scatters consecutive ones.
func permuteIndex(index, count int) int {
	const primeStride = 11400714819323198549
	high, low := bits.Mul64(uint64(index), primeStride)
	return int(bits.Rem64(high, low, uint64(count)))
}

// mixBits is the SplitMix64 output function, a bijection on 64-bit integers.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
