package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

const (
	clientsPerGateway = 3
	maxThinkTime      = 400 * time.Millisecond
	tenantCount       = 4
	keysPerTenant     = 6
	// Values repeat, so that puts meet copies that are shared, or are garbage that is about to be collected.
	pooledValueCount = 24
	maxTTL           = 6 * time.Second
	never            = time.Duration(math.MaxInt64)
)

type operationKind string

const (
	kindPut    operationKind = "put"
	kindDelete operationKind = "delete"
	kindGet    operationKind = "get"
	kindList   operationKind = "list" // what one page says about one key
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

	// A conditional write requires the key to hold the head of expectedPut, or to be absent if that is nil.
	isConditional bool
	expectedPut   *operation
	// observedPut is the put whose head a read returned, or nil for an absent key.
	observedPut *operation
	// mayLagLog marks a read without a barrier, at a leader that had applied less than another replica. It is
	// linearizable, but may return a head that the other replica has already replaced.
	mayLagLog bool

	// The remaining fields describe a put. Its version is 0 until a result or a read has shown it.
	value   []byte
	hash    body.Hash
	version uint64
	// expiryTime is the earliest time at which the head may expire.
	expiryTime time.Duration
	ttl        time.Duration
	// arrivalTime is when the first attempt reached a control node.
	arrivalTime time.Duration
	// witnesses gave the receipts of the only attempt that can have committed. It is nil if there are several.
	witnesses []witness
}

type witness struct {
	nodeID      uint32
	epoch       uint64
	receiptTime time.Duration
}

func (o *operation) String() string {
	if o == nil {
		return "absent"
	}
	text := fmt.Sprintf("%s #%d of key %q [%s, %s] %s", o.kind, o.id, o.key[wire.TenantIDSize:], o.callTime, o.returnTime, o.outcome)
	if o.kind == kindPut {
		text += fmt.Sprintf(" version=%d hash=%.8s", o.version, o.hash)
	}
	if o.observedPut != nil {
		text += fmt.Sprintf(" observed=#%d", o.observedPut.id)
	}
	return text
}

func (o *operation) isRead() bool { return o.kind == kindGet || o.kind == kindList }

// mayHaveEffect reports whether the operation is a write that succeeded or whose outcome is unknown.
func (o *operation) mayHaveEffect() bool {
	return !o.isRead() && (o.outcome == outcomeSucceeded || o.outcome == outcomeUnknown)
}

// history is the workload and everything that its clients have seen.
type history struct {
	isLoadEnabled bool
	isClosed      bool     // the operations were checked before a declared loss
	keys          [][]byte // ascending
	values        [][]byte
	operations    []*operation // indexed by id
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
}

func (w *world) drawValue() []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, w.random.Uint64()), 1+w.random.IntN(maxBodyBytes/8))
}

// pickKey is skewed: busy keys race, and the bodies of quiet keys must outlive many faults.
func (w *world) pickKey() []byte {
	const stride = 7 // spreads the busy keys over the tenants
	keys := w.history.keys
	return keys[int(math.Pow(w.random.Float64(), 3)*float64(len(keys)))*stride%len(keys)]
}

func (g *gatewayProcess) runClient() {
	for {
		g.sleepFor(g.drawDuration(maxThinkTime))
		if !g.history.isLoadEnabled || g.maps.Get().Epoch == 0 {
			continue
		}
		switch key, choice := g.pickKey(), g.random.IntN(100); {
		case choice < 35:
			g.executeWrite(g.drawWrite(key))
		case choice < 50:
			g.executeCompareAndSet(key)
		case choice < 55:
			g.executeScan(key)
		default:
			if head, _ := g.executeGet(key, g.drawChance(0.7)); head != nil && !g.fetchBody(head) {
				g.recordEvent("body unavailable")
			}
		}
	}
}

func (w *world) startOperation(kind operationKind, key []byte) *operation {
	started := &operation{id: len(w.history.operations), kind: kind, key: key, callTime: w.getElapsed(), returnTime: never, outcome: outcomeUnknown}
	w.history.operations = append(w.history.operations, started)
	return started
}

func (w *world) finishOperation(o *operation, result outcome) {
	o.outcome, o.returnTime = result, w.getElapsed()
	w.recordEvent(string(o.kind)+" "+string(result), "operation", o)
}

func (w *world) drawWrite(key []byte) (*operation, *wire.Write) {
	if w.drawChance(0.2) {
		return w.startOperation(kindDelete, key), &wire.Write{}
	}
	put, write := w.startOperation(kindPut, key), &wire.Write{}
	put.value = pickElement(w, w.history.values)
	if w.drawChance(0.3) {
		put.value = w.drawValue()
	}
	put.hash, put.expiryTime = body.Sum(put.value), never
	if w.drawChance(0.25) {
		put.expiryTime, write.TtlMs = 0, 1+w.drawDuration(maxTTL).Milliseconds()
		put.ttl = time.Duration(write.TtlMs) * time.Millisecond
	}
	return put, write
}

func (g *gatewayProcess) executeCompareAndSet(key []byte) {
	head, ok := g.executeGet(key, true)
	if !ok {
		return
	}
	o, write := g.drawWrite(key)
	o.isConditional, write.Condition = true, &wire.Condition{MustNotExist: true}
	if head != nil {
		o.expectedPut, write.Condition = g.findOperation(head.Metadata), &wire.Condition{MatchVersions: []uint64{head.Version}}
	}
	g.executeWrite(o, write)
}

// findOperation returns the write with requestID, which a put also stores as its metadata.
func (w *world) findOperation(requestID []byte) *operation {
	return w.history.operations[binary.BigEndian.Uint64(requestID[8:])]
}

// recordRead adds a finished read to the history, and returns its head, or nil for an absent key.
func (w *world) recordRead(kind operationKind, key, encodedHead []byte, callTime time.Duration, mayLagLog bool) (head *wire.Head) {
	read := w.startOperation(kind, key)
	read.callTime, read.mayLagLog = callTime, mayLagLog
	if len(encodedHead) > 0 {
		head = &wire.Head{}
		requireNoError(head.UnmarshalVT(encodedHead))
		read.observedPut = w.findOperation(head.Metadata)
		w.observeHead(key, head, read.observedPut)
	}
	w.finishOperation(read, outcomeSucceeded)
	return head
}
