package eventloop

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/pace"
)

// Batcher collects items for all destinations together, so that each destination gets one write per batch.
// An item joins only a batch that has not been sent. The caller bounds the number of items.
type Batcher[T any] struct {
	// FullCount, unless 0, is the size from which a batch gains too little from waiting for its interval.
	FullCount int

	interval time.Duration
	send     func([]T)
	timer    Timer

	mutex          sync.Mutex
	pending, spare []T
}

// NewBatcher returns a batcher that calls send as a job once the loop has no other. While the loop is paced, it
// also waits for the next multiple of interval, unless that is 0. send must not keep the slice.
func NewBatcher[T any](loop *Loop, interval time.Duration, send func([]T)) *Batcher[T] {
	b := &Batcher[T]{interval: interval, send: send}
	b.timer = Timer{loop: loop, job: b.flush, isFlush: true}
	return b
}

// Add queues item.
func (b *Batcher[T]) Add(item T) {
	b.mutex.Lock()
	b.pending = append(b.pending, item)
	count := len(b.pending)
	b.mutex.Unlock()
	switch count {
	case 1:
		b.scheduleFlush()
	case b.FullCount:
		b.timer.loop.PostFlush(b.timer.job)
	}
}

func (b *Batcher[T]) scheduleFlush() {
	l := b.timer.loop
	if b.interval == 0 || !l.Pacing.IsPaced() {
		l.PostFlush(b.timer.job)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b.timer.setLocked(pace.RoundDown(l.tickAt, b.interval).Add(b.interval))
}

func (b *Batcher[T]) flush() {
	b.mutex.Lock()
	batch := b.pending
	b.pending, b.spare = b.spare, nil
	b.mutex.Unlock()
	if len(batch) > 0 {
		b.send(batch)
	}
	clear(batch)
	b.mutex.Lock()
	b.spare = batch[:0]
	b.mutex.Unlock()
}

// SplitBatch groups items by destination, into new slices of at most maxWeight unless one item is heavier.
func SplitBatch[T any](items []T, maxWeight int, describe func(T) (destination uint32, weight int),
	send func(destination uint32, items []T),
) {
	type part struct {
		destination uint32
		items       []T
		weight      int
	}
	parts, indexes := make([]part, 0, 8), map[uint32]int{}
	for _, item := range items {
		destination, weight := describe(item)
		index, exists := indexes[destination]
		if !exists {
			index, indexes[destination] = len(parts), len(parts)
			parts = append(parts, part{destination, make([]T, 0, min(len(items), 32)), 0})
		} else if parts[index].weight+weight > maxWeight {
			send(destination, parts[index].items)
			parts[index] = part{destination: destination}
		}
		parts[index].items = append(parts[index].items, item)
		parts[index].weight += weight
	}
	for _, current := range parts {
		send(current.destination, current.items)
	}
}
