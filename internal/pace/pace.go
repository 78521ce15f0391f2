// Package pace spaces batches under load, so that one fsync or one round trip serves many requests.
package pace

import "time"

// Pacer sets the interval between the starts of batches from their recent sizes. A lone sequential
// caller produces batches of one and is never delayed. A Pacer belongs to one goroutine.
type Pacer struct {
	PerItem time.Duration // interval added for each item of a batch beyond the first
	Max     time.Duration // upper bound of the interval

	meanSize  float64
	lastStart time.Time
}

// Record notes that a batch of itemCount items started at now.
func (p *Pacer) Record(now time.Time, itemCount int) {
	p.meanSize += (float64(itemCount) - p.meanSize) / 4
	p.lastStart = now
}

// Delay returns how long after now the next batch may start, or 0.
func (p *Pacer) Delay(now time.Time) time.Duration {
	interval := min(time.Duration((p.meanSize-1)*float64(p.PerItem)), p.Max)
	if delay := interval - now.Sub(p.lastStart); interval >= minInterval && delay > 0 {
		return delay
	}
	return 0
}

// An idle Go runtime rounds a sleep up to 1 ms, so a much shorter interval would overshoot.
const minInterval = 200 * time.Microsecond
