package clustermap

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Holder publishes a process's newest Map. Its epoch never decreases.
type Holder struct {
	current atomic.Pointer[publishedMap]
	mutex   sync.Mutex // serializes updates
}

type publishedMap struct {
	clusterMap *Map
	replaced   chan struct{}
	receivedAt time.Time // only for metrics
}

// NewHolder returns a Holder with the zero Map.
func NewHolder() *Holder {
	holder := &Holder{}
	holder.current.Store(&publishedMap{&Map{}, make(chan struct{}), time.Now()})
	return holder
}

// Get returns the newest map.
func (h *Holder) Get() *Map { return h.current.Load().clusterMap }

// GetReceiveTime returns when the newest map was published in this process.
func (h *Holder) GetReceiveTime() time.Time { return h.current.Load().receivedAt }

// Watch returns the newest map, and a channel that is closed when it is replaced.
func (h *Holder) Watch() (*Map, <-chan struct{}) {
	published := h.current.Load()
	return published.clusterMap, published.replaced
}

// WaitForEpoch returns a map with at least the given epoch, or the newest map and the error of ctx.
func (h *Holder) WaitForEpoch(ctx context.Context, epoch uint64) (*Map, error) {
	for {
		current, replaced := h.Watch()
		if current.Epoch >= epoch {
			return current, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return current, ctx.Err()
		}
	}
}

// Follow calls onMap with the newest map, now and after each replacement, until ctx ends. It may skip epochs.
func (h *Holder) Follow(ctx context.Context, onMap func(*Map)) {
	for {
		current, replaced := h.Watch()
		onMap(current)
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

// Publish replaces the map if next is newer.
func (h *Holder) Publish(next *Map) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.current.Load(); next.Epoch > previous.clusterMap.Epoch {
		h.current.Store(&publishedMap{next, make(chan struct{}), time.Now()})
		close(previous.replaced)
	}
}

// ReplaceRoutes publishes current with other routes and the same epochs, unless it has been replaced meanwhile.
func (h *Holder) ReplaceRoutes(current *Map, routes []*wire.Route) {
	next := *current
	next.Routes = routes
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.current.Load(); previous.clusterMap == current {
		h.current.Store(&publishedMap{&next, make(chan struct{}), previous.receivedAt})
		close(previous.replaced)
	}
}

// Apply publishes the map that results from delta.
func (h *Holder) Apply(delta *wire.MapDelta) error {
	next, err := h.Get().Apply(delta)
	if err == nil {
		h.Publish(next)
	}
	return err
}

// ApplyTo is Apply for a delta that is valid only for base, as after FilterDelta. It does nothing if base has been replaced.
func (h *Holder) ApplyTo(base *Map, delta *wire.MapDelta) error {
	if h.Get() != base {
		return nil
	}
	next, err := base.Apply(delta)
	if err == nil {
		h.Publish(next)
	}
	return err
}
