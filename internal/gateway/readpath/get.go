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

// PrepareGet is the first of the three steps of a linearizable get. It authorizes get, which it does not keep.
func (r *Reader) PrepareGet(get *GetRequest) error {
	r.get = *get
	r.get.Key = nil
	return r.prepareLookup(get.Key)
}

// StartLookup follows PrepareGet. It does not wait: a waiting get has no task, because thousands of stacks would not fit
// the CPU's cache. So the caller gives up the request. resume is started once, possibly before StartLookup returns.
// It sets the request's Task, and calls FinishGet.
func (r *Reader) StartLookup(resume eventloop.Work) {
	r.findCachedValue()
	r.service.index.StartLookup(&r.lookup, r.request.Deadline, resume)
}

// FinishGet waits only to repeat the lookup, or for a value that is neither cached nor came with the head.
func (r *Reader) FinishGet() GetResult {
	var failedVersion uint64
	var bodyErr error
	for rounds := r.request.StartAttempts(fetchRounds); rounds.Next(); {
		head, err := r.findHead(rounds.IsRetry())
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

func (r *Reader) findHead(isRetry bool) (*wire.Head, error) {
	if r.get.AsOfMs != 0 {
		return r.readPastHead(r.get.AsOfMs)
	}
	if isRetry {
		// The body may have moved, or it was collected after an overwrite, which the leader may not have applied yet.
		r.lookup.NeedsBarrier = true
	}
	return r.lookUpHead(&r.head, !isRetry)
}

// readValue takes the tenant's share and the memory for the value of a get, and reads it.
func (r *Reader) readValue(head *wire.Head, selected body.Range) (Value, error) {
	size := int(head.Size)
	if size > bodycache.MaxSmallSize && r.get.AsOfMs == 0 {
		r.service.cache.RecordCurrentBody(r.lookup.IndexKey, r.getCacheHash(head), size)
	}
	r.ReleaseBodies()
	if size > admission.MaxUnreservedBytes {
		if err := r.request.WaitForTransferTurn(selected.Len()); err != nil {
			return Value{}, err
		}
	}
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

// GetAndWait takes all three steps for a caller that keeps its task.
func (r *Reader) GetAndWait(get GetRequest) GetResult {
	if err := r.PrepareGet(&get); err != nil {
		return GetResult{Err: err}
	}
	if get.AsOfMs == 0 {
		var answered eventloop.Event
		r.StartLookup(eventloop.WorkFunc(func(*eventloop.Task) { answered.Set() }))
		answered.Wait(r.request.Task)
	}
	return r.FinishGet()
}
