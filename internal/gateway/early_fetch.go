package gateway

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

const recentFetchCount = 1 << 10

// StartEarlyFetches asks the first source for each batched body that a finished prefetch needs and the cache lacks,
// so that no goroutine has to wait for it. Those prefetches finish a second time, and their handlers continue the
// fetches. It returns the others, in place. See journal/uncached-gets.md.
func (g *Gateway) StartEarlyFetches(prefetches []*Prefetch) (ready []*Prefetch) {
	var head wire.Head
	return slices.DeleteFunc(prefetches, func(prefetch *Prefetch) bool {
		if !prefetch.NeedsValue || prefetch.fetch != nil || len(prefetch.encodedHead) == 0 {
			return false
		}
		head = wire.Head{Witnesses: head.Witnesses[:0]}
		return decodeHead(&head, prefetch.encodedHead) == nil && g.startEarlyFetch(prefetch, &head)
	})
}

// startEarlyFetch reports false if it leaves the whole fetch to the handler.
func (g *Gateway) startEarlyFetch(prefetch *Prefetch, head *wire.Head) bool {
	hash, size := body.Hash(head.Hash), int(head.Size)
	// Further gets of a recently fetched body are left to their handlers, which share one fetch.
	if size > maxBatchedFetchSize || g.cache.MayContain(hash, size) || g.recentFetches.Add(hash) {
		return false
	}
	fetch := g.newFetch(head)
	if !fetch.hasUnaskedSource() {
		return false
	}
	var err error
	if fetch.reservation, err = g.admission.reserveMemory(prefetch.tenantID, size, time.Time{}); err != nil {
		return false
	}
	task := fetch.takeTask()
	prefetch.fetch, task.prefetch = fetch, prefetch
	g.startFetch(task)
	return true
}

// ReleaseMemory follows the request's handler, and releases the memory of an early fetch that it did not use.
func (p *Prefetch) ReleaseMemory() {
	if p.fetch != nil {
		p.fetch.reservation.takeAll().release()
	}
}

// schedulePrefetchFinish finishes the prefetches of tasks once: at the hedge delay, or when finishNow is called.
func (g *Gateway) schedulePrefetchFinish(tasks []fetchTask) (finishNow func()) {
	prefetches, maxSize := make([]*Prefetch, 0, len(tasks)), 0
	for _, task := range tasks {
		if task.prefetch != nil {
			prefetches, maxSize = append(prefetches, task.prefetch), max(maxSize, task.size)
		}
	}
	if len(prefetches) == 0 {
		return func() {}
	}
	finish := func() { prefetches[0].onFinished(prefetches) }
	timer := time.AfterFunc(g.fetchLatencies.getHedgeDelay(maxSize), finish)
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
