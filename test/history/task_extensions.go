package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Each increment of a counter adds another bit, so a value names the increments that it contains.
	incrementsPerCounter = 62
	maxAtomicValueSize   = (1 << 20) / (1 + mirrorCount)
	maxPastAgeSeconds    = 30
)

func (t *task) getExtensions() *tenantExtensions { return t.recorder.extensions[t.tenant.name] }

func (t *task) runExtensionTask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retryWindow)
	defer cancel()
	switch percentile := t.random.IntN(100); {
	case percentile < 55:
		t.incrementCounter(ctx)
	case percentile < 92:
		t.readPastKey(ctx)
	default:
		t.scanWithOptions(ctx)
	}
}

// incrementCounter sends a burst, so that a gateway has increments to combine.
func (t *task) incrementCounter(ctx context.Context) {
	var increments sync.WaitGroup
	var key string
	for range 1 + t.random.IntN(1+t.random.IntN(6)) {
		number := t.tenant.incrementCount.Add(1) - 1
		key = fmt.Sprint(counterPrefix, number/incrementsPerCounter)
		request, child := Request{Kind: KindIncrement, Key: key, Increment: 1 << (number % incrementsPerCounter)}, *t
		child.random = rand.New(rand.NewPCG(t.random.Uint64(), 0))
		increments.Go(func() { child.writeKey(ctx, request, nil) })
	}
	increments.Wait()
	t.getKey(key)
}

// addPastTime leaves request unchanged if the tenant has no history yet.
func (t *task) addPastTime(request Request) Request {
	start := t.getExtensions().historyStart
	if asOf := time.Now().Unix() - int64(t.random.IntN(1+t.random.IntN(maxPastAgeSeconds))); start != 0 && asOf >= start {
		request.AsOf, request.AsOfTime = asOf, time.Unix(asOf, 0).Sub(t.recorder.start)
	}
	return request
}

// readPastKey reads one time twice.
func (t *task) readPastKey(ctx context.Context) {
	request := Request{Kind: KindGet, Tenant: t.tenant.name, Key: t.tenant.chooseWriteOnceKey(t.random)}
	if key := t.tenant.acquireHotKey(t.random); key != nil {
		if key.concurrency.Add(-1); t.random.IntN(2) == 0 {
			request.Key = key.name
		}
	}
	if request = t.addPastTime(request); request.AsOf != 0 {
		t.recorder.Send("", t.addRoute(request), nil)
		t.sleep(ctx, time.Duration(t.random.Int64N(int64(5*time.Second))))
		t.recorder.Send("", t.addRoute(request), nil)
	}
}

func (t *task) scanWithOptions(ctx context.Context) {
	prefix := t.tenant.choosePrefix(t.random)
	request := Request{Tenant: t.tenant.name, Prefix: prefix, Limit: 10 + t.random.IntN(50), IsReverse: t.random.IntN(2) == 0, HasValues: t.random.IntN(3) == 0}
	if t.random.IntN(2) == 0 {
		request.Start, request.End = fmt.Sprintf("%s%x", prefix, t.random.IntN(8)), fmt.Sprintf("%s%x", prefix, 8+t.random.IntN(8))
	}
	if t.random.IntN(2) == 0 {
		request = t.addPastTime(request)
	}
	t.recorder.scanKeys(ctx, t.addRoute(request))
}

// isMirrored reports whether every write of key is atomic.
func (t *task) isMirrored(key string) bool {
	return t.recorder.HasAtomicWrites(t.tenant.name) && isHotKey(key)
}

// addRoute selects the token of a request, and the mirror that it reads or checks.
func (t *task) addRoute(request Request) Request {
	switch {
	case t.getExtensions() == nil || isCounter(request.Key) || request.IsByHash:
	case t.isMirrored(request.Key):
		request.IsAtomic, request.MirrorIndex = request.isWrite(), t.random.IntN(1+mirrorCount)
	default:
		request.IsScoped = t.random.IntN(4) == 0
	}
	return request
}
