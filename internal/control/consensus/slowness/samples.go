package slowness

import (
	"slices"
	"time"
)

const (
	sampleLifetime = 2 * time.Second
	// maxSampleDelay, one retransmission timeout of TCP, bounds the weight of a single sample.
	maxSampleDelay = 200 * time.Millisecond
)

// sampleWindow holds the last latencies, oldest first. Its statistics are 0 exactly if it has no recent one.
type sampleWindow []sample

type sample struct {
	latency time.Duration
	takenAt time.Time
}

func (w *sampleWindow) add(latency time.Duration, now time.Time, maxCount int) {
	if len(*w) == maxCount {
		*w = slices.Delete(*w, 0, 1)
	}
	*w = append(*w, sample{latency, now})
}

func (w sampleWindow) listSorted(now time.Time) (latencies []time.Duration) {
	for _, s := range w {
		if now.Sub(s.takenAt) < sampleLifetime {
			latencies = append(latencies, s.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}

func (w sampleWindow) computeMedian(now time.Time) time.Duration {
	latencies := w.listSorted(now)
	if len(latencies) == 0 {
		return 0
	}
	return max(latencies[(len(latencies)-1)/2], 1)
}

// computeDelay returns the mean excess over 1.5 times the shortest round trip, because a long path also has more jitter.
func (w sampleWindow) computeDelay(now time.Time) time.Duration {
	latencies := w.listSorted(now)
	if len(latencies) == 0 {
		return 0
	}
	var sum time.Duration
	for _, latency := range latencies {
		sum += min(max(latency-latencies[0]*3/2, 0), maxSampleDelay)
	}
	return max(sum/time.Duration(len(latencies)), 1)
}

// computeRetransmissionDelay returns the part of the mean that comes from samples about one retransmission timeout above
// the median. A queue raises the median too.
func (w sampleWindow) computeRetransmissionDelay(now time.Time) time.Duration {
	latencies := w.listSorted(now)
	if len(latencies) == 0 {
		return 0
	}
	index, _ := slices.BinarySearch(latencies, latencies[(len(latencies)-1)/2]+maxSampleDelay*3/4)
	return maxSampleDelay * time.Duration(len(latencies)-index) / time.Duration(len(latencies))
}

// computeTrimmedMean omits the highest of several values, so that one faulty peer or link has no effect. It sorts values.
func computeTrimmedMean(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	values = values[:max(len(values)-1, 1)]
	var sum time.Duration
	for _, value := range values {
		sum += value
	}
	return sum / time.Duration(len(values))
}
