package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// retryWindow plus one attempt stays within the 60 s for which an idempotency key is honored.
const retryWindow = 25 * time.Second

// longTTLSeconds is under an hour, so a clock that is an hour ahead at any moment would expire the key.
const longTTLSeconds = 50 * 60

// task is a short sequence of requests for one tenant.
type task struct {
	workload *Workload
	recorder *Recorder
	tenant   *tenantState
	random   *rand.Rand
	// needsLatest keeps the task's gets linearizable.
	needsLatest bool
}

func (t *task) runTask(ctx context.Context) {
	if t.workload.HasNativeTasks && t.random.IntN(8) == 0 {
		t.runNativeTask(ctx)
		return
	}
	if t.getExtensions() != nil && t.random.IntN(4) == 0 {
		t.runExtensionTask(ctx)
		return
	}
	switch percentile := t.random.IntN(100); {
	case percentile < 55:
		t.accessHotKey(ctx)
	case percentile < 67:
		t.putWriteOnceKey(ctx)
	case percentile < 83:
		t.getKey(t.tenant.chooseWriteOnceKey(t.random))
	case percentile < 86:
		t.writeKey(ctx, Request{Kind: KindDelete, Key: t.tenant.chooseWriteOnceKey(t.random)}, nil)
	case percentile < 95:
		t.putPoolValue(ctx)
	case percentile < 97:
		t.followExpiry(ctx)
	default:
		ctx, cancel := context.WithTimeout(ctx, retryWindow)
		defer cancel()
		t.recorder.scanKeys(ctx, Request{Tenant: t.tenant.name, Prefix: t.tenant.choosePrefix(t.random), Limit: 10 + t.random.IntN(50)})
	}
}

func (t *task) sleep(ctx context.Context, duration time.Duration) bool {
	t.workload.activeTaskCount.Add(-1)
	defer t.workload.activeTaskCount.Add(1)
	return sleep(ctx, duration)
}

func (t *task) makeUniqueValue() []byte {
	return t.workload.makeValueByID(t.workload.lastValueID.Add(1))
}

func (t *task) getKey(key string) Attempt {
	request := Request{Kind: KindGet, Tenant: t.tenant.name, Key: key}
	if t.workload.HasPartialGets && !isCounter(key) && t.random.IntN(4) == 0 {
		request.Form = []Form{FormHead, FormSuffix}[t.random.IntN(2)]
	} else if t.workload.CachedGetPercent > 0 && !t.needsLatest && t.random.IntN(100) < t.workload.CachedGetPercent {
		request.CacheTTLSeconds = []int{1, 2, 60}[t.random.IntN(3)]
	}
	return t.recorder.Send("", t.addRoute(request), nil).GetResult()
}

// writeKey sends half of the writes once. The others carry an idempotency key and are repeated until
// they have a definite reply, and some of those once more.
func (t *task) writeKey(ctx context.Context, request Request, value []byte) Attempt {
	request.Tenant = t.tenant.name
	if request = t.addRoute(request); request.IsAtomic {
		value = value[:min(len(value), maxAtomicValueSize)]
	}
	if t.workload.HasPartialGets && request.Kind == KindPut {
		request.SuffixHash = SumValue(value[suffixOffset:])
	}
	if !t.recorder.driver.HasVersions() || t.random.IntN(2) == 0 {
		return t.recorder.Send("", request, value).GetResult()
	}
	request.IdempotencyKey = fmt.Sprintf("%016x", t.random.Uint64())
	remainingReplyCount := 1
	if t.random.IntN(5) == 0 {
		remainingReplyCount++
	}
	ctx, cancel := context.WithTimeout(ctx, retryWindow)
	defer cancel()
	return t.recorder.sendRepeatedly(ctx, request, value, func(reply Reply) bool {
		if reply.Outcome.isDefinite() {
			remainingReplyCount--
		}
		return remainingReplyCount == 0 || (request.SourceKey != "" && reply.Status == http.StatusNotFound)
	}).GetResult()
}

func (t *task) accessHotKey(ctx context.Context) {
	key := t.tenant.acquireHotKey(t.random)
	if key == nil {
		// A stale read needs reads while the key's writes are blocked, so read another key of the group.
		t.getKey(t.tenant.chooseWriteOnceKey(t.random))
		return
	}
	defer key.concurrency.Add(-1)
	var result Attempt
	switch percentile := t.random.IntN(100); {
	case percentile < 50:
		result = t.getKey(key.name)
	case percentile < 88:
		result = t.writeKey(ctx, t.addCondition(Request{Kind: KindPut, Key: key.name}, key), t.makeUniqueValue())
	default:
		result = t.writeKey(ctx, t.addCondition(Request{Kind: KindDelete, Key: key.name}, key), nil)
	}
	if result.Version != 0 {
		key.lastVersion.Store(result.Version)
	}
}

func (t *task) addCondition(request Request, key *hotKey) Request {
	if t.recorder.driver.HasVersions() {
		switch percentile := t.random.IntN(100); {
		case percentile < 30:
			request.IfMatchVersion = key.lastVersion.Load()
		case percentile < 45:
			request.IfAbsent = request.Kind == KindPut
		}
	}
	return request
}

func (t *task) putWriteOnceKey(ctx context.Context) {
	key := t.tenant.createKey(t.random, "once")
	request := Request{Kind: KindPut, Key: key}
	if t.random.IntN(4) == 0 {
		request.TTLSeconds = longTTLSeconds
	}
	t.writeKey(ctx, request, t.makeUniqueValue())
	t.tenant.addWriteOnceKey(key)
	t.getKey(key)
}

// putPoolValue takes a shared body's reference count from zero to one and back, so that puts reuse
// copies that a collector is about to delete. A task that keeps its key retires the value from the
// pool, because a later put of it would restore a lost body before the final reads.
func (t *task) putPoolValue(ctx context.Context) {
	poolEntry := &t.workload.poolValueIDs[t.random.IntN(valuePoolSize)]
	valueID, isKept := poolEntry.Load(), t.random.IntN(4) == 0
	if isKept {
		poolEntry.Store(t.workload.lastValueID.Add(1))
	}
	key := t.tenant.createKey(t.random, "pool")
	t.writeKey(ctx, Request{Kind: KindPut, Key: key}, t.workload.makePoolValue(valueID))
	if isKept {
		t.tenant.addWriteOnceKey(key)
		return
	}
	t.getKey(key)
	t.writeKey(ctx, Request{Kind: KindDelete, Key: key}, nil)
}

// followExpiry reads a key from before until after its expiry. Some keys have an older permanent
// value, which must not return, or get a newer one, which must not expire.
func (t *task) followExpiry(ctx context.Context) {
	request := Request{Kind: KindPut, Key: t.tenant.createKey(t.random, "ttl")}
	if t.random.IntN(3) == 0 {
		t.writeKey(ctx, request, t.makeUniqueValue())
	}
	expiring := request
	expiring.TTLSeconds = 2 + t.random.IntN(4)
	t.writeKey(ctx, expiring, t.makeUniqueValue())
	t.tenant.addWriteOnceKey(request.Key)
	const pollCount = 10
	overwriteIndex := t.random.IntN(3 * pollCount)
	pollInterval := time.Duration(expiring.TTLSeconds+3) * time.Second / pollCount
	for i := 0; i < pollCount && t.sleep(ctx, pollInterval); i++ {
		if i == overwriteIndex {
			t.writeKey(ctx, request, t.makeUniqueValue())
		}
		t.getKey(request.Key)
	}
}
