package readpath

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// fetchRounds refuses a body that no node supplies 5 times in a row, with the same head. The delay reaches
// routing.RetryDelay within those rounds.
var fetchRounds = inflight.RetryPolicy{MaxCount: 5, BackoffStep: 8}

// Continuation gets the result of a get, in the task that owns the request from then on.
type Continuation func(*eventloop.Task, GetResult)

// Get reads a key linearizably. It does not wait: a waiting get has no task, because thousands of stacks would not
// fit the CPU's cache. So the caller gives up the request and get. continuation runs once, in another task, possibly
// before Get returns.
func (r *Reader) Get(get *GetRequest, continuation Continuation) {
	if err := r.prepareLookup(get.Key); err != nil {
		r.service.Loop.Go(func(task *eventloop.Task) {
			r.request.Task = task
			continuation(task, GetResult{Err: err})
		})
		return
	}
	r.get, r.continuation = get, continuation
	r.service.index.StartLookup(&r.lookup, r.request.Deadline, r.resumeGet)
}

// continueGet runs once the first attempt of the lookup has ended.
func (r *Reader) continueGet(task *eventloop.Task) {
	r.request.Task = task
	r.continuation(task, r.finishGet())
}

func (r *Reader) finishGet() GetResult {
	var failedVersion uint64
	var bodyErr error
	for rounds := r.request.StartAttempts(fetchRounds); rounds.Next(); {
		if rounds.IsRetry() {
			// The body may have moved, or it was collected after an overwrite, which the leader may not have applied yet.
			r.lookup.NeedsBarrier = true
			r.runLookup()
		}
		head, err := r.takeHead(&r.head)
		if err != nil {
			return GetResult{Err: err}
		}
		if head.Version != failedVersion {
			rounds.Restart()
		}
		result := GetResult{Head: head, LifetimeMs: r.lookup.GetLifetimeMs(head)}
		result.Outcome, result.Range = r.get.selectValue(head)
		if result.Outcome != OutcomeWholeValue && result.Outcome != OutcomeRange {
			return result
		}
		result.Value, bodyErr = r.readValue(head, result.Range)
		if bodyErr == nil {
			return result
		}
		failedVersion = head.Version
	}
	return GetResult{Err: bodyErr}
}

// readValue takes the tenant's share and the memory for the value of a get, and reads it.
func (r *Reader) readValue(head *wire.Head, selected body.Range) (Value, error) {
	size := int(head.Size)
	if size > bodycache.MaxSmallSize {
		r.service.cache.RecordCurrentBody(r.lookup.IndexKey, r.getCacheHash(head), size)
	}
	r.ReleaseBodies()
	var err error
	switch {
	case size > maxUnstreamedBytes: // A Download takes its share piece by piece.
		err = r.request.ReserveMemory(body.ChunkSize + body.GetTreeSize(size))
	case size > admission.MaxUnreservedBytes: // A slow client keeps even a cached body alive after its eviction.
		err = r.request.WaitForBandwidth(size, admission.GetDownloadCost)
		if err == nil {
			err = r.request.ReserveMemory(size)
		}
	}
	if err := cmp.Or(err, r.request.CheckTimeout()); err != nil {
		return Value{}, err
	}
	return r.readBody(head, r.getValueCopies(), selected, &r.request.Reservation)
}

// GetAndWait is Get for a caller that keeps its task.
func (r *Reader) GetAndWait(get GetRequest) (result GetResult) {
	var finished eventloop.Event
	task := r.request.Task
	r.Get(&get, func(_ *eventloop.Task, received GetResult) {
		result = received
		finished.Set()
	})
	finished.Wait(task)
	r.request.Task = task
	return result
}
