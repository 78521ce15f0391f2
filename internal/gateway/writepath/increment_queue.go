package writepath

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var errStillQueued = errors.New("the key's earlier increments did not commit in time")

// incrementQueues has the increments that wait to be combined. The first of each queue is its combiner: it makes the
// command in its own task, and the others wait for that.
type incrementQueues struct {
	mutex  sync.Mutex // also guards each queue
	queues map[queueKey]*incrementQueue
}

type queueKey struct {
	indexKey string
	groupID  uint32
	// New increments may have stored results, so a steady flow of repetitions would get every command refused.
	// The increments that have had a conflict are therefore combined only with each other.
	hasConflicted bool
}

type incrementQueue struct {
	owner   *incrementQueues
	key     queueKey
	waiting []*queuedIncrement
}

// The states of a queuedIncrement.
const (
	stateWaiting int32 = iota
	stateAbandoned
	stateTaken // by a combiner, which alone may use its request and its pendingWrite
	stateCombining
	stateFinished
)

// queuedIncrement is one attempt of an increment.
type queuedIncrement struct {
	pending *pendingWrite
	request *inflight.Request
	task    *eventloop.Task
	state   atomic.Int32
	value   int64 // of the key after this increment
	isSent  bool
	err     error
}

func (q *queuedIncrement) finish(isSent bool, err error) {
	q.isSent, q.err = isSent, err
	q.setState(stateFinished)
}

func (q *queuedIncrement) setState(state int32) {
	q.state.Store(state)
	q.task.Wake()
}

func (q *queuedIncrement) hasWork() bool { return q.state.Load() >= stateCombining }

// commitIncrement makes one attempt. If isSent, err and pending.Result are those of a call to the index. Otherwise the
// attempt has had no effect, and a nil err means that pending was rejected.
func (w *Writer) commitIncrement(pending *pendingWrite) (isSent bool, err error) {
	own := &queuedIncrement{pending: pending, request: w.request, task: w.request.Task}
	deadline := w.request.Deadline
	queue := w.service.increments.joinQueue(own)
	if !own.task.WaitUntil(deadline, own.hasWork) {
		if own.state.CompareAndSwap(stateWaiting, stateAbandoned) {
			return false, errStillQueued
		}
		own.task.WaitUntil(time.Time{}, own.hasWork)
	}
	if own.state.Load() == stateCombining {
		own.state.Store(stateWaiting)
		w.combineIncrements(queue, own)
	}
	return own.isSent, own.err
}

func (q *incrementQueues) joinQueue(queued *queuedIncrement) *incrementQueue {
	pending := queued.pending
	key := queueKey{string(pending.mutation.Key), pending.GroupID, pending.increment.conflictCount > 0}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[key]
	if queue == nil {
		queue = &incrementQueue{owner: q, key: key}
		q.queues[key] = queue
		queued.state.Store(stateCombining)
	}
	queue.waiting = append(queue.waiting, queued)
	return queue
}

// The methods below are for the queue's combiner.

func (q *incrementQueue) getLength() int {
	q.owner.mutex.Lock()
	defer q.owner.mutex.Unlock()
	return len(q.waiting)
}

func (q *incrementQueue) takeFirst() (batch []*queuedIncrement) {
	q.owner.mutex.Lock()
	defer q.owner.mutex.Unlock()
	batch, q.waiting = q.waiting[:1:1], q.waiting[1:]
	return batch
}

// takeBatch returns the increments that one command can add to start, with their values. It answers those that have
// timed out or are rejected, and leaves the others for a later command.
func (q *incrementQueue) takeBatch(start startValue) (batch []*queuedIncrement) {
	q.owner.mutex.Lock()
	defer q.owner.mutex.Unlock()
	var remaining []*queuedIncrement
	value, requestIDs := start.value, make(map[[wire.RequestIDSize]byte]bool, min(len(q.waiting), wire.MaxIncrementCount))
	for index, queued := range q.waiting {
		if len(batch) == wire.MaxIncrementCount {
			remaining = append(remaining, q.waiting[index:]...)
			break
		}
		// These two fields are constant, so they may be read before the increment is taken.
		delta, requestID := queued.pending.increment.delta, [wire.RequestIDSize]byte(queued.pending.Identity.RequestId)
		_, fitsStart := addExactly(start.value, delta)
		sum, fitsBatch := addExactly(value, delta)
		isRejected := index < start.readerCount && (start.isNotInteger || !fitsStart)
		if !isRejected && (start.isNotInteger || !fitsBatch || requestIDs[requestID]) {
			remaining = append(remaining, queued)
			continue
		}
		if !queued.state.CompareAndSwap(stateWaiting, stateTaken) {
			continue
		}
		if err := queued.request.CheckValidity(); err != nil {
			queued.finish(false, err)
		} else if isRejected {
			queued.pending.rejectIncrement(!start.isNotInteger)
			queued.finish(false, nil)
		} else {
			queued.value, value, requestIDs[requestID], batch = sum, sum, true, append(batch, queued)
		}
	}
	q.waiting = remaining
	return batch
}

// appointCombiner ends the caller's use of the queue.
func (q *incrementQueue) appointCombiner() {
	q.owner.mutex.Lock()
	defer q.owner.mutex.Unlock()
	for ; len(q.waiting) > 0; q.waiting = q.waiting[1:] {
		if next := q.waiting[0]; next.state.CompareAndSwap(stateWaiting, stateCombining) {
			next.task.Wake()
			return
		}
	}
	delete(q.owner.queues, q.key)
}
