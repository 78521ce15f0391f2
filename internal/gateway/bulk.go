package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
)

// A write waits for one commit whatever the load, so the duration of a bulk request depends on this bound.
const maxBulkConcurrency = 512

// chargeRequests counts further requests against the tenant's rate limit. The limiter goes into debt, and
// later requests get 429 until it is repaid: otherwise a bulk request above the burst could never be admitted.
func (o *Operation) chargeRequests(count int) {
	limit := o.tenant.RequestsPerSecond
	for now := time.Now(); limit > 0 && count > 0; count -= int(limit) {
		o.gateway.admission.getTenant(o.tenant.ID).getLimiter(limit).ReserveN(now, min(count, int(limit)))
	}
}

// runConcurrently calls run for the indexes 0 to count-1, until one fails or the deadline passes. Every
// worker but the first counts as a request in progress, and starts only while the gateway is under half full.
func (o *Operation) runConcurrently(count int, run func(worker *Operation, index int) error) error {
	var nextIndex atomic.Int64
	failures := make([]error, count)
	work := func(worker *Operation) {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			if time.Now().After(o.deadline) {
				failures[index] = newUnavailableError("key %d of %d was not started within %s", index+1, count, answerTimeout)
			} else {
				failures[index] = run(worker, index)
			}
			if failures[index] != nil {
				nextIndex.Store(int64(count))
			}
		}
	}
	var workers sync.WaitGroup
	unlimited := clustermap.Account{ID: o.tenant.ID, Name: o.tenant.Name}
	for range min(count, maxBulkConcurrency) - 1 {
		if o.gateway.admission.requestCount.Load() >= maxRequests/2 {
			break
		}
		worker, err := o.gateway.Begin(unlimited, o.deadline.Add(-answerTimeout))
		if err != nil {
			break
		}
		worker.tenant = o.tenant
		workers.Go(func() {
			defer worker.Close()
			work(worker)
		})
	}
	work(o)
	workers.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return failures[index]
	}
	return nil
}
