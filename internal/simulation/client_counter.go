package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const (
	counterCount       = 2
	counterClientCount = 6
	// The clients start at multiples of this interval, so that their increments are combined.
	counterInterval = 500 * time.Millisecond
	maxCounterSize  = 20
)

// counter is a key of a tenant of its own, which lies between the others, so that their moves include it.
type counter struct {
	key []byte
	// Every increment adds step. No two counters then have one value.
	step int64
	// operations has increments, which have the kind kindPut, and gets. counts has their results, divided by step.
	operations []*operation
	counts     map[*operation]int64
	// The leaders have reported these results.
	valuesByRequest map[string]int64
	requestsByValue map[int64]string
}

func (w *world) createCounters() {
	for index := range counterCount {
		tenantID, _ := wire.SplitIndexKey(w.history.keys[index*keysPerTenant])
		w.history.counters = append(w.history.counters, &counter{
			key: wire.AppendIndexKey(nil, tenantID+1<<58, []byte("counter")), step: 1<<40 + w.random.Int64N(1<<40),
			counts: map[*operation]int64{}, valuesByRequest: map[string]int64{}, requestsByValue: map[int64]string{},
		})
	}
	w.history.smallValues = map[body.Hash][]byte{}
}

func (w *world) findCounter(key []byte) *counter {
	for _, candidate := range w.history.counters {
		if bytes.Equal(candidate.key, key) {
			return candidate
		}
	}
	return nil
}

func (w *world) startCounterOperation(target *counter, kind operationKind) *operation {
	started := &operation{id: len(target.operations), kind: kind, key: target.key, callTime: w.getElapsed(), returnTime: never, outcome: outcomeUnknown}
	target.operations = append(target.operations, started)
	return started
}

func (c *clientProcess) runCounterClient() {
	for {
		if c.sleepFor(counterInterval - c.getElapsed()%counterInterval + c.drawDuration(healthyDelay)); !c.history.isLoadEnabled {
			continue
		}
		target := c.history.counters[int(c.getElapsed()/counterInterval)%counterCount]
		if c.drawChance(0.15) {
			_, _ = c.readCounter(target) // A failed read shows nothing.
			continue
		}
		o := c.startCounterOperation(target, kindPut)
		o.counter, o.isIdempotent = target, c.drawChance(0.6)
		c.executeWrite(o, nil)
		c.recordEvent("increment " + string(o.outcome))
	}
}

// sendIncrement returns no result, because the checks of other keys do not apply to it.
func (target *counter) sendIncrement(o *operation, writer *writepath.Writer, key []byte, options writepath.Options) error {
	result, err := writer.Increment(key, target.step, 0, options)
	if err == nil {
		target.counts[o], o.version = result.Value/target.step, result.Version
	}
	return err
}

// readCounter returns nil for an absent key.
func (c *clientProcess) readCounter(target *counter) (head *wire.Head, err error) {
	read, text := c.startCounterOperation(target, kindGet), "0"
	err = c.sendRequest(target.key, c.drawTimeout(), func(_ *gateway.Gateway, request *gateway.Operation, key []byte) error {
		result := request.Reader.GetAndWait(readpath.GetRequest{Key: key})
		if result.Err == nil {
			head, text = result.Head.CloneVT(), string(result.Value.Data)
		}
		return result.Err
	})
	if err != nil && !errors.Is(err, apierror.ErrNotFound) {
		return nil, fmt.Errorf("counter %q is unavailable: %w", target.key, err)
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value%target.step != 0 {
		c.reportViolation(ExactCounters, "counter %q has the value %q, which is no multiple of %d", target.key, text, target.step)
	}
	read.outcome, read.returnTime, read.version, target.counts[read] = outcomeSucceeded, c.getElapsed(), head.GetVersion(), value/target.step
	return head, nil
}

// observeIncrements takes a leader's result for increments, or for a query of one.
func (w *world) observeIncrements(command *wire.Command, result *wire.WriteResult) {
	target, requests := w.findCounter(command.GetFirstKey()), command.Increment.GetRequests()
	if requests == nil {
		requests = []*wire.IncrementRequest{{Identity: command.Identity, Value: result.Value}}
	} else {
		w.recordEvent(fmt.Sprintf("increments: %s, combined=%t", result.Status, len(requests) > 1))
	}
	if result.Status != wire.WriteStatus_WRITE_STATUS_INCREMENTED || w.faults.hasLostHistory {
		return
	}
	for _, request := range requests {
		id := string(request.Identity.RequestId)
		if value, isKnown := target.valuesByRequest[id]; isKnown && value != request.Value {
			w.reportViolation(AtMostOnce, "increment %x gave counter %q the values %d and %d", id, target.key, value, request.Value)
		}
		if other, isKnown := target.requestsByValue[request.Value]; isKnown && other != id {
			w.reportViolation(ExactCounters, "increments %x and %x gave counter %q the value %d", id, other, target.key, request.Value)
		}
		target.valuesByRequest[id], target.requestsByValue[request.Value] = request.Value, id
	}
}

// checkCounter requires distinct counts in the order of time and of versions, and that enough increments explain each.
func (w *world) checkCounter(target *counter) {
	for _, o := range target.operations {
		count, hasResult := target.counts[o]
		if !hasResult {
			continue
		}
		var possibleCount int64
		for _, other := range target.operations {
			if other.mayHaveEffect() && other.callTime <= o.returnTime {
				possibleCount++
			}
			otherCount, isComparable := target.counts[other]
			isBefore := otherCount < count || otherCount == count && o.isRead()
			isRepeated := otherCount == count && !o.isRead() && !other.isRead()
			if isComparable && other != o && (other.returnTime < o.callTime && !isBefore || isRepeated || (otherCount < count) != (other.version < o.version)) {
				w.reportViolation(ExactCounters, "%s has the count %d and version %d, and %s has %d and %d", o, count, o.version, other, otherCount, other.version)
				return
			}
		}
		if count > possibleCount || o.outcome == outcomeRefused {
			w.reportViolation(ExactCounters, "%s has the count %d after at most %d increments", o, count, possibleCount)
			return
		}
	}
}

// rememberSmallValues lets the oracle find the values of counters, which gateways compute.
func (w *world) rememberSmallValues(request *wire.StoreBodiesRequest, data []byte) {
	for _, item := range request.Items {
		if item.IsReverification {
			continue
		}
		if value := data[:item.Size]; len(value) <= maxCounterSize {
			w.history.smallValues[body.Sum(value)] = bytes.Clone(value)
		}
		data = data[item.Size:]
	}
}
