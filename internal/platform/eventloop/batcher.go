package eventloop

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

// Batcher collects items for all destinations together, so that each destination gets one write per batch.
// An item joins only a batch that has not been sent. The caller bounds the number of items.
type Batcher[T any] struct {
	// EarlySchedule has the times of AddEarly.
	EarlySchedule pace.Schedule

	schedule pace.Schedule // nil if the batcher never waits
	send     func([]T)
	timer    Timer

	mutex          sync.Mutex
	pending, spare []T
	hasEarlyItem   bool
}

// NewBatcher returns a batcher that calls send after the loop's current jobs. send must not keep the slice.
func NewBatcher[T any](loop *Loop, send func([]T)) *Batcher[T] {
	return NewScheduledBatcher(loop, nil, send)
}

// NewScheduledBatcher is NewBatcher, except that a batch waits for the next time of schedule.
func NewScheduledBatcher[T any](loop *Loop, schedule pace.Schedule, send func([]T)) *Batcher[T] {
	b := &Batcher[T]{schedule: schedule, send: send}
	b.timer = Timer{loop: loop, job: b.flush, isFlush: true}
	return b
}

// Add queues items for one batch.
func (b *Batcher[T]) Add(items ...T) { b.addItems(items, false) }

// AddEarly queues item, and sends the whole batch by the next time of EarlySchedule.
func (b *Batcher[T]) AddEarly(item T) { b.addItems([]T{item}, true) }

// Flush sends the batch after the loop's current jobs.
func (b *Batcher[T]) Flush() { b.timer.loop.PostFlush(b.timer.job) }

func (b *Batcher[T]) addItems(items []T, isEarly bool) {
	b.mutex.Lock()
	isFirst, isFirstEarly := len(b.pending) == 0, isEarly && !b.hasEarlyItem
	b.pending, b.hasEarlyItem = append(b.pending, items...), b.hasEarlyItem || isEarly
	b.mutex.Unlock()
	switch {
	case isFirstEarly:
		b.scheduleFlush(b.EarlySchedule)
	case isFirst:
		b.scheduleFlush(b.schedule)
	}
}

func (b *Batcher[T]) scheduleFlush(schedule pace.Schedule) {
	l := b.timer.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var dueAt time.Time
	if schedule != nil {
		dueAt = schedule(l.tickAt)
	}
	if dueAt.IsZero() {
		l.queueFlush(b.timer.job)
		l.requireRunner()
	} else if b.timer.position == 0 || dueAt.Before(b.timer.dueAt) {
		b.timer.setLocked(dueAt)
	}
}

func (b *Batcher[T]) flush() {
	if b.schedule != nil {
		b.timer.Stop() // It was set for the items of this batch, and would send the next ones too early.
	}
	b.mutex.Lock()
	batch := b.pending
	b.pending, b.spare, b.hasEarlyItem = b.spare, nil, false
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
