// Package pace spaces batches under load, so that one fsync or one round trip serves many requests. It also
// throttles background work, and has the cancelable sleep that all packages use.
package pace

import (
	"math/bits"
	"time"
)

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
	interval := p.getInterval()
	if delay := interval - now.Sub(p.lastStart); interval >= minInterval && delay > 0 {
		return delay
	}
	return 0
}

// AlignedDelay is Delay for batches that start at multiples of the interval on the wall clock, with the
// interval rounded down to a power of two milliseconds. The batches of all pacers in a cluster then
// coincide, and share their receivers' wakeups and log syncs.
func (p *Pacer) AlignedDelay(now time.Time) time.Duration {
	milliseconds := p.getInterval().Milliseconds()
	if milliseconds <= 0 {
		return 0
	}
	interval := time.Millisecond << (bits.Len64(uint64(milliseconds)) - 1)
	return now.Truncate(interval).Add(interval).Sub(now)
}

func (p *Pacer) getInterval() time.Duration {
	return min(time.Duration((p.meanSize-1)*float64(p.PerItem)), p.Max)
}

// An idle Go runtime rounds a sleep up to 1 ms, so a much shorter interval would overshoot.
const minInterval = 200 * time.Microsecond
