package history

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	finalReadConcurrency = 32
	maxPageSize          = 1000
)

// ReadFinalState gets every key that was written, locates every key that exists, and scans every
// tenant. Call it after the load and the last fault. Each read is repeated until it is answered, and
// each locate until it reports domainCount domains, for at most recoveryTimeout.
func (r *Recorder) ReadFinalState(ctx context.Context, domainCount int, recoveryTimeout time.Duration) {
	r.mutex.Lock()
	r.history.LoadDuration = r.GetTime()
	r.mutex.Unlock()

	// One failure already fails the check, so later reads need not wait as long again.
	var hasFailed atomic.Bool
	var group errgroup.Group
	group.SetLimit(finalReadConcurrency)
	startRead := func(read func(context.Context) bool) {
		group.Go(func() error {
			if hasFailed.Load() {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			if !read(ctx) {
				hasFailed.Store(true)
			}
			return nil
		})
	}
	seenKeys := map[tenantKey]bool{}
	for _, operation := range r.GetHistory().Operations {
		if key := (tenantKey{operation.Tenant, operation.Key}); operation.isWrite() && !seenKeys[key] {
			seenKeys[key] = true
			startRead(func(ctx context.Context) bool { return r.readFinalKey(ctx, key, domainCount) })
		}
	}
	for _, tenant := range r.tenants {
		startRead(func(ctx context.Context) bool {
			return r.scanKeys(ctx, Request{Tenant: tenant, Limit: maxPageSize, IsFinal: true})
		})
	}
	_ = group.Wait() // The reads return no error: their results are in the history.
}

// readFinalKey locates the key as well, because a gateway's cache can answer a get after every copy is lost.
func (r *Recorder) readFinalKey(ctx context.Context, key tenantKey, domainCount int) bool {
	request := Request{Kind: KindGet, Tenant: key.tenant, Key: key.key, IsFinal: true}
	if outcome := r.sendRepeatedly(ctx, request, nil, isDefiniteReply).GetResult().Outcome; outcome != OutcomeOK {
		return outcome == OutcomeNotFound
	}
	request.Kind = KindLocate
	isDone := func(reply Reply) bool {
		return reply.Outcome == OutcomeNotFound || CountDomains(reply.Copies) >= domainCount
	}
	return isDone(r.sendRepeatedly(ctx, request, nil, isDone).GetResult().Reply)
}

// scanKeys pages through request.Prefix, each page at a random endpoint, and reports whether it reached the end.
func (r *Recorder) scanKeys(ctx context.Context, request Request) bool {
	request.Kind, request.ScanID = KindList, 1+rand.Int64N(1<<53)
	for {
		result := r.sendRepeatedly(ctx, request, nil, isDefiniteReply).GetResult()
		if result.Outcome != OutcomeOK || result.Cursor == "" || result.Cursor == request.Cursor {
			return result.Outcome == OutcomeOK
		}
		request.Cursor = result.Cursor
	}
}
