package gateway

import (
	"bytes"
	"time"

	"github.com/corvane/certkv/internal/wire"
)

// Prefetch is the lookup of a get, or the first attempt of a put, that is made after the request has arrived
// and before its handler runs, so that no goroutine has to wait for it. It serves only that request.
type Prefetch struct {
	lookup
	// Request lets the caller find its own state from a finished Prefetch.
	Request any
	// BeforeWaiting is called if the Operation has to wait after all.
	BeforeWaiting func()
	// Put is set in place of the lookup by StartPut.
	Put *EarlyPut
	// Refusal is the request's answer, if AdmitPrefetches refused it.
	Refusal error
	// NeedsValue permits StartEarlyFetches to fetch the body too.
	NeedsValue bool

	tenantID   uint64
	fetch      *bodyFetch
	err        error
	onFinished func([]*Prefetch)
}

// PreparePrefetch reports false if key is invalid.
func (g *Gateway) PreparePrefetch(prefetch *Prefetch, tenantID uint64, key []byte, now time.Time) bool {
	if len(key) == 0 || ValidateKey(key) != nil {
		return false
	}
	indexKey := wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize+len(key)), tenantID, key)
	prefetch.tenantID = tenantID
	prefetch.lookup = lookup{groupID: g.Maps.Get().FindIndexGroup(indexKey), indexKey: indexKey, deadline: now.Add(answerTimeout), prefetch: prefetch}
	return true
}

// SendPrefetches sends prepared lookups at once. onFinished gets each of them once, in batches, and must not block.
func (g *Gateway) SendPrefetches(prefetches []*Prefetch, onFinished func([]*Prefetch)) {
	lookups := make([]*lookup, len(prefetches))
	for index, prefetch := range prefetches {
		prefetch.onFinished, lookups[index] = onFinished, &prefetch.lookup
	}
	g.rounds.add(lookups)
}

// UsePrefetch lets the operation's first read take the result of a finished prefetch, which may be nil.
func (o *Operation) UsePrefetch(prefetch *Prefetch) {
	if prefetch != nil {
		o.prefetch, o.beforeWaiting, o.deadline = prefetch, prefetch.BeforeWaiting, prefetch.deadline
	}
}

func (o *Operation) takePrefetchedHead() bool {
	prefetch := o.prefetch
	o.prefetch = nil
	if prefetch == nil || prefetch.err != nil || !bytes.Equal(prefetch.indexKey, o.lookup.indexKey) {
		return false
	}
	o.lookup.encodedHead, o.earlyFetch = prefetch.encodedHead, prefetch.fetch
	return true
}

func (o *Operation) announceWait() {
	if o.beforeWaiting != nil {
		o.beforeWaiting()
	}
}
