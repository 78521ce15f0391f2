package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	clientCount   = 12
	maxThinkTime  = 400 * time.Millisecond
	tenantCount   = 4
	keysPerTenant = 6
	// Values repeat, so that puts meet copies that are shared, or are garbage that is about to be collected.
	pooledValueCount = 24
	maxTTL           = 6 * time.Second
	// An expiry update sets this expiry, in Unix seconds, plus its id. No clock of a run reaches it.
	firstUpdatedExpiry = 4_000_000_000
	never              = time.Duration(math.MaxInt64)
)

type operationKind string

const (
	kindPut          operationKind = "put"
	kindDelete       operationKind = "delete"
	kindExpiryUpdate operationKind = "renewal"
	kindCopySource   operationKind = "copy source" // the read that a copy makes
	kindGet          operationKind = "get"
	kindList         operationKind = "list"   // what one page says about one key
	kindMirror       operationKind = "mirror" // what a feed has said about one key, up to a page without has_more
)

type outcome string

const (
	outcomeUnknown         outcome = "unknown"
	outcomeSucceeded       outcome = "succeeded"
	outcomeConditionFailed outcome = "condition failed"
	outcomeRefused         outcome = "refused"
)

// operation is one request as its client saw it. Times count from the start of the run.
type operation struct {
	id                   int
	kind                 operationKind
	key                  []byte
	callTime, returnTime time.Duration
	outcome              outcome
	// callFloor is the published epoch floor at callTime.
	callFloor uint64

	// A conditional write requires the key to hold the head of expectedPut, or to be absent if that is nil.
	isConditional bool
	expectedPut   *operation
	// observedPut is the put whose head a read returned, or nil for an absent key.
	observedPut *operation
	// mayLagLog marks a read without a barrier, at a leader that had applied less than another replica. It is
	// linearizable, but may return a head that the other replica has already replaced.
	mayLagLog bool

	// sourceHash is the value that a read of kindCopySource found.
	sourceHash body.Hash
	// isIdempotent selects an Idempotency-Key, a client deadline and retries.
	isIdempotent bool
	// A put copies the value of sourceKey unless that is nil. With isByHash, it sends only its hash.
	sourceKey []byte
	isByHash  bool
	// sourceTimeMs, unless 0, makes a put copy the value that its own key had then.
	sourceTimeMs int64

	// A write may be a part of an atomic write, or an increment of a counter.
	atomicWrite *atomicWrite
	counter     *counter

	// The remaining fields describe a put or expiry update. Its version is 0 until a result or a read has shown it.
	value   []byte
	hash    body.Hash
	size    int
	version uint64
	// expiryTime is the earliest time at which the head may expire.
	expiryTime time.Duration
	ttl        time.Duration
	// arrivalTime is when the first attempt reached a control node.
	arrivalTime time.Duration
	// signers gave the receipts of the only attempt that can have committed. It is nil if there are several.
	signers               []receiptSigner
	unrefusedAttemptCount int
}

type receiptSigner struct {
	nodeID      uint32
	epoch       uint64
	receiptTime time.Duration
}

func (o *operation) String() string {
	if o == nil {
		return "absent"
	}
	text := fmt.Sprintf("%s #%d of key %q [%s, %s] %s", o.kind, o.id, o.key[wire.TenantIDSize:], o.callTime, o.returnTime, o.outcome)
	if o.kind == kindPut || o.kind == kindExpiryUpdate {
		text += fmt.Sprintf(" version=%d hash=%.8s", o.version, o.hash)
	}
	if o.observedPut != nil {
		text += fmt.Sprintf(" observed=#%d", o.observedPut.id)
	}
	return text
}

func (o *operation) isRead() bool {
	return o.kind == kindGet || o.kind == kindList || o.kind == kindCopySource || o.kind == kindMirror
}

// hasKnownValue is false for a copy until its commit is sent, and for an expiry update until its head is read.
func (o *operation) hasKnownValue() bool { return o.hash != body.Hash{} }

// mayHaveEffect reports whether the operation is a write that succeeded or whose outcome is unknown.
func (o *operation) mayHaveEffect() bool {
	return !o.isRead() && (o.outcome == outcomeSucceeded || o.outcome == outcomeUnknown)
}

// history is the workload and everything that its clients have seen.
type history struct {
	isLoadEnabled bool
	isClosed      bool     // the operations were checked before a declared loss
	keys          [][]byte // ascending
	purgedKeys    [][]byte
	values        [][]byte
	operations    []*operation // indexed by id
	feeds         []*feed
	counters      []*counter
	smallValues   map[body.Hash][]byte
}

func (w *world) createWorkload() {
	for tenant := range uint64(tenantCount) {
		for index := range keysPerTenant {
			w.history.keys = append(w.history.keys, wire.AppendIndexKey(nil, math.MaxUint64/tenantCount*tenant+1<<60, fmt.Appendf(nil, "%d/%d", tenant, index)))
		}
	}
	for range pooledValueCount {
		w.history.values = append(w.history.values, w.drawValue())
	}
	w.createCounters()
}

// drawValue returns a value that is placed by its hash one time in three.
func (w *world) drawValue() []byte {
	wordCount := 1 + w.random.IntN(maxSmallBodyBytes/8)
	if w.drawChance(1.0 / 3) {
		wordCount += body.MaxChosenSize / 8
	}
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, w.random.Uint64()), wordCount)
}

// pickKey is skewed: busy keys race, and the bodies of quiet keys must outlive many faults.
func (w *world) pickKey() []byte {
	const stride = 7 // spreads the busy keys over the tenants
	keys := w.history.keys
	return keys[int(math.Pow(w.random.Float64(), 3)*float64(len(keys)))*stride%len(keys)]
}

func (c *clientProcess) runClient() {
	for {
		c.sleepFor(c.drawDuration(maxThinkTime))
		if !c.history.isLoadEnabled {
			continue
		}
		switch key, choice := c.pickKey(), c.random.IntN(100); {
		case choice < 35:
			c.executeWrite(c.drawWrite(key), nil)
		case choice < 50:
			c.executeCompareAndSet(key)
		case choice < 57:
			if err := c.executeScan(key); err != nil {
				c.recordEvent("scan failed", "error", err)
			}
		default:
			_, _ = c.executeGet(key, true) // It records its failure.
		}
	}
}

func (w *world) startOperation(kind operationKind, key []byte) *operation {
	started := &operation{id: len(w.history.operations), kind: kind, key: key, callTime: w.getElapsed(), returnTime: never, expiryTime: never, outcome: outcomeUnknown}
	started.callFloor = w.oracle.root.Map.EpochFloor
	w.history.operations = append(w.history.operations, started)
	return started
}

func (w *world) finishOperation(o *operation, result outcome) {
	o.outcome, o.returnTime = result, w.getElapsed()
	w.recordEvent(string(o.kind)+" "+string(result), "operation", o)
}

func (w *world) startPut(key, value []byte) *operation {
	put := w.startOperation(kindPut, key)
	put.value, put.hash, put.size = value, body.Sum(value), len(value)
	return put
}

func (w *world) drawWrite(key []byte) (o *operation) {
	switch choice := w.random.IntN(100); {
	case choice < 18:
		o = w.startOperation(kindDelete, key)
	case choice < 25:
		o = w.startOperation(kindExpiryUpdate, key)
	case choice < 32: // It has one attempt, because another could read a different value.
		o = w.startOperation(kindPut, key)
		o.sourceKey = pickElement(w, slices.DeleteFunc(slices.Clone(w.history.keys), func(other []byte) bool {
			return bytes.Equal(other, key) || !bytes.HasPrefix(other, key[:wire.TenantIDSize])
		}))
		return o
	case choice < 52:
		o = w.startPut(key, w.drawValue())
	default:
		o = w.startPut(key, pickElement(w, w.history.values))
		o.isByHash = w.drawChance(0.15)
	}
	if o.kind == kindPut && w.drawChance(0.25) {
		o.expiryTime, o.ttl = 0, w.drawDuration(maxTTL).Truncate(time.Second)+time.Second
	}
	o.isIdempotent = w.drawChance(0.5)
	return o
}

func (c *clientProcess) executeCompareAndSet(key []byte) {
	head, err := c.executeGet(key, false)
	if err != nil {
		return
	}
	o, condition := c.drawWrite(key), &wire.Condition{MustNotExist: true}
	if o.isConditional = true; head != nil {
		o.expectedPut, condition = c.findWriter(head), &wire.Condition{MatchVersions: []uint64{head.Version}}
	}
	c.executeWrite(o, condition)
}

// headAttributes is a head or a write.
type headAttributes interface {
	GetMetadata() []byte
	GetExpiresAtMs() int64
}

// findWriter returns the put or expiry update that creates a head, or nil for a delete.
func (w *world) findWriter(head headAttributes) *operation {
	if id := head.GetExpiresAtMs()/1000 - firstUpdatedExpiry; id >= 0 {
		return w.history.operations[id]
	}
	return w.findPut(head.GetMetadata())
}

// findPut returns the put that stored its id as metadata, or nil if that is empty.
func (w *world) findPut(metadata []byte) *operation {
	if len(metadata) == 0 {
		return nil
	}
	id, err := strconv.Atoi(string(metadata))
	requireNoError(err)
	return w.history.operations[id]
}

// recordRead adds a finished read to the history. head is nil for an absent key.
func (w *world) recordRead(kind operationKind, key []byte, head *wire.Head, callTime time.Duration) *operation {
	read := w.startOperation(kind, key)
	if read.callTime = callTime; head != nil {
		read.observedPut = w.findWriter(head)
		if w.observeHead(key, head, read.observedPut); kind != kindList { // A list entry has no signers.
			w.observeSigners(head, read.observedPut)
		}
	}
	w.finishOperation(read, outcomeSucceeded)
	return read
}
