package gateway

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

// StartEarlyFetches asks the first source for each small body that a finished prefetch needs and the cache lacks,
// so that no goroutine has to wait for it. Those prefetches finish a second time, and their handlers continue the
// fetches. It returns the others, in place. See journal/uncached-gets.md.
func (g *Gateway) StartEarlyFetches(prefetches []*Prefetch) (ready []*Prefetch) {
	var head wire.Head
	return slices.DeleteFunc(prefetches, func(prefetch *Prefetch) bool {
		if !prefetch.NeedsValue || prefetch.fetch != nil || len(prefetch.encodedHead) == 0 {
			return false
		}
		head = wire.Head{Witnesses: head.Witnesses[:0]}
		// A larger body must first wait for bandwidth and memory.
		if decodeHead(&head, prefetch.encodedHead) != nil || head.Size > maxUnreservedBytes {
			return false
		}
		if hash := body.Hash(head.Hash); g.cache.MayContain(hash, int(head.Size)) || g.recent.recordFetch(hash) {
			return false
		}
		if prefetch.fetch = g.newFetch(&head); !prefetch.fetch.hasUnaskedSource() {
			return false
		}
		task := prefetch.fetch.takeTask()
		task.prefetch = prefetch
		g.startFetch(task)
		return true
	})
}

// recentFetches has 32 bits of the hashes of the last early fetches. Further gets of such a body are left to their
// handlers, which share one fetch.
type recentFetches [1 << 10]atomic.Uint32

func (r *recentFetches) recordFetch(hash body.Hash) (isRepeated bool) {
	tag := binary.LittleEndian.Uint32(hash[8:])
	return r[binary.LittleEndian.Uint32(hash[12:])%uint32(len(r))].Swap(tag) == tag
}

// schedulePrefetchFinish finishes the prefetches of tasks once: at the hedge delay, or when finishNow is called.
func (g *Gateway) schedulePrefetchFinish(tasks []fetchTask) (finishNow func()) {
	prefetches := make([]*Prefetch, 0, len(tasks))
	for _, task := range tasks {
		if task.prefetch != nil {
			prefetches = append(prefetches, task.prefetch)
		}
	}
	if len(prefetches) == 0 {
		return func() {}
	}
	finish := func() { prefetches[0].onFinished(prefetches) }
	timer := time.AfterFunc(g.fetchLatencies.getHedgeDelay(0), finish)
	return func() {
		if timer.Stop() {
			finish()
		}
	}
}

// takeEarlyFetch returns the fetch that the operation's prefetch started, once, if it is for hash.
func (o *Operation) takeEarlyFetch(hash body.Hash) *bodyFetch {
	fetch := o.earlyFetch
	o.earlyFetch = nil
	if fetch == nil || fetch.hash != hash {
		return nil
	}
	return fetch
}
