package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/pace"
)

// The pacing of each kind of request. A batch costs its destinations a wakeup and, for writes, an fsync,
// whatever its size. The maxima come from the latency limits: 10 ms for a get and 50 ms for a put.
var (
	lookupPacing = pace.Pacer{PerItem: 100 * time.Microsecond, Max: time.Millisecond}
	fetchPacing  = pace.Pacer{PerItem: 200 * time.Microsecond, Max: time.Millisecond}
	storePacing  = pace.Pacer{PerItem: 500 * time.Microsecond, Max: 8 * time.Millisecond}
	commitPacing = pace.Pacer{PerItem: 500 * time.Microsecond, Max: 2 * time.Millisecond} // the leader paces its log
)

// NewLookupPacer returns the pacing for a caller of SendPrefetches.
func NewLookupPacer() pace.Pacer { return lookupPacing }

// batcher collects items for all destinations together, so that one timer paces them all and each
// destination gets one write per batch. An item joins only a batch that has not been sent. Admission
// control bounds the number of items.
type batcher[T any] struct {
	wakeup  chan struct{}
	mutex   sync.Mutex
	pending []T
}

// startBatcher calls send with each batch, on one goroutine. send must not keep the slice.
func startBatcher[T any](base *node.Base, pacer pace.Pacer, send func([]T)) *batcher[T] {
	b := &batcher[T]{wakeup: make(chan struct{}, 1)}
	base.Go(func(ctx context.Context) {
		var batch []T
		for {
			select {
			case <-b.wakeup:
			case <-ctx.Done():
				return
			}
			if delay := pacer.AlignedDelay(time.Now()); delay > 0 {
				time.Sleep(delay)
			} else {
				runtime.Gosched() // lets runnable requests join
			}
			b.mutex.Lock()
			batch, b.pending = b.pending, batch[:0]
			b.mutex.Unlock()
			pacer.Record(time.Now(), len(batch))
			send(batch)
			clear(batch)
		}
	})
	return b
}

func (b *batcher[T]) add(item T) {
	b.mutex.Lock()
	b.pending = append(b.pending, item)
	isFirst := len(b.pending) == 1
	b.mutex.Unlock()
	if isFirst {
		b.wakeup <- struct{}{}
	}
}

// splitBatch groups items by destination, into new slices of at most maxWeight unless one item is heavier.
func splitBatch[T any](items []T, maxWeight int, describe func(T) (destination uint32, weight int), send func(destination uint32, items []T)) {
	type part struct {
		items  []T
		weight int
	}
	parts := map[uint32]*part{}
	for _, item := range items {
		destination, weight := describe(item)
		current := parts[destination]
		if current == nil {
			current = &part{items: make([]T, 0, min(len(items), 32))}
			parts[destination] = current
		} else if current.weight+weight > maxWeight {
			send(destination, current.items)
			*current = part{}
		}
		current.items = append(current.items, item)
		current.weight += weight
	}
	for destination, current := range parts {
		send(destination, current.items)
	}
}
