package history

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"
)

const streamKeysPerTenant = 16

// streamKey is a key whose only value is large enough to be streamed.
type streamKey struct {
	name    string
	valueID uint64
	size    int
}

func (t *task) runNativeTask(ctx context.Context) {
	switch percentile := t.random.IntN(100); {
	case percentile < 65:
		t.copyValue(ctx)
	case percentile < 77:
		t.followRenewals(ctx)
	case percentile < 85:
		t.deletePrefix(ctx)
	default:
		t.readStream(ctx)
	}
}

// copyValue copies a new key, by name or by hash, onto a hot key or another new one. The source may have had an older
// value. It is deleted during or after the copy, which leaves the destination as the body's only reference.
func (t *task) copyValue(ctx context.Context) {
	source := t.tenant.createKey(t.random, "source")
	var value []byte
	for range 1 + t.random.IntN(2) {
		value = t.makeUniqueValue()
		if t.writeKey(ctx, Request{Kind: KindPut, Key: source}, value).Outcome != OutcomeOK {
			return
		}
		t.getKey(source) // Fills a gateway's cache.
	}
	deleteSource := sync.OnceFunc(func() { t.recorder.Send("", Request{Kind: KindDelete, Tenant: t.tenant.name, Key: source}, nil) })
	defer deleteSource()
	if t.random.IntN(3) == 0 {
		time.AfterFunc(time.Duration(t.random.Int64N(int64(5*time.Millisecond))), deleteSource)
	}
	request := Request{Kind: KindPut, SourceKey: source, IsByHash: t.random.IntN(2) == 0}
	if t.random.IntN(2) == 0 || t.recorder.HasAtomicWrites(t.tenant.name) {
		request.Key = t.tenant.createKey(t.random, "copy")
		t.writeKey(ctx, request, value)
		t.tenant.addWriteOnceKey(request.Key)
		t.getKey(request.Key)
	} else if key := t.tenant.acquireHotKey(t.random); key != nil {
		defer key.concurrency.Add(-1)
		request.Key = key.name
		t.writeKey(ctx, t.addCondition(request, key), value)
	}
}

// followRenewals extends and shortens the TTL of a key, and reads it in between. No other task uses the key.
func (t *task) followRenewals(ctx context.Context) {
	key := t.tenant.createKey(t.random, "renew")
	t.needsLatest = true // checkRenewals replays the gets in their order.
	if t.writeKey(ctx, Request{Kind: KindPut, Key: key, TTLSeconds: 3}, t.makeUniqueValue()).Outcome != OutcomeOK {
		return
	}
	ttlChoices := []int{1, 3, 6, 9, longTTLSeconds}
	for range 3 {
		t.writeKey(ctx, Request{Kind: KindRenew, Key: key, TTLSeconds: ttlChoices[t.random.IntN(len(ttlChoices))]}, nil)
		t.getKey(key)
		if !t.sleep(ctx, time.Duration(t.random.Int64N(int64(5*time.Second)))) {
			return
		}
		t.getKey(key)
	}
}

// deletePrefix puts keys under a new prefix and next to it, deletes the former by prefix or by version, and reads them all.
func (t *task) deletePrefix(ctx context.Context) {
	stem := t.tenant.createKey(t.random, "tree")
	var entries []Entry
	for _, suffix := range []string{"", "/", "/a", "/b/c", "/\U0010ffff", "0"} {
		result := t.writeKey(ctx, Request{Kind: KindPut, Key: stem + suffix}, t.makeUniqueValue())
		if result.Outcome != OutcomeOK {
			return
		}
		entries = append(entries, Entry{Key: stem + suffix, Version: result.Version})
	}
	if selected := entries[1 : len(entries)-1]; t.random.IntN(2) == 0 {
		t.recorder.deleteByPrefix(t.tenant.name, stem+"/", 1+t.random.IntN(2*len(selected)), selected)
	} else if t.writeKey(ctx, Request{Kind: KindPut, Key: selected[0].Key}, t.makeUniqueValue()).Outcome == OutcomeOK {
		t.recorder.deleteVersions(t.tenant.name, selected[0], selected[1:])
	}
	for _, entry := range entries {
		t.getKey(entry.Key)
	}
}

// readStream reads a value of 128 KiB to 8 MiB, or a range of it. It sometimes replaces the key first, and deletes the old one.
func (t *task) readStream(ctx context.Context) {
	current := &t.tenant.streamKeys[t.random.IntN(streamKeysPerTenant)]
	key := current.Load()
	isNew := key == nil || t.random.IntN(8) == 0
	if isNew {
		key = &streamKey{t.tenant.createKey(t.random, "stream"), t.workload.lastValueID.Add(1), int(math.Exp2(17 + 6*t.random.Float64()))}
	}
	value := MakeValue(t.workload.seed, key.valueID, key.size)
	if isNew {
		if t.writeKey(ctx, Request{Kind: KindPut, Key: key.name}, value).Outcome != OutcomeOK {
			return
		}
		if replaced := current.Swap(key); replaced != nil {
			t.writeKey(ctx, Request{Kind: KindDelete, Key: replaced.name}, nil)
		}
	}
	request := Request{Kind: KindGet, Tenant: t.tenant.name, Key: key.name, Form: FormStream}
	start := t.random.IntN(key.size)
	switch t.random.IntN(4) {
	case 0:
		request.Range, value = fmt.Sprintf("bytes=-%d", key.size-start), value[start:]
	case 1, 2:
		end := start + int(math.Exp2(23*t.random.Float64())) // May exceed the size.
		request.Range, value = fmt.Sprintf("bytes=%d-%d", start, end-1), value[start:min(end, key.size)]
	}
	t.recorder.Send("", request, value)
}
