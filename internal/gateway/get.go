package gateway

import (
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// A body that no node supplies this many times in a row, with the same head, is refused.
const maxFetchRounds = 5

// GetHead returns the key's current head, or ErrNotFound.
func (o *Operation) GetHead(key []byte) (*wire.Head, error) { return o.storeHead(o.lookUp(key, false)) }

func (o *Operation) storeHead(encoded []byte, lookupErr error) (*wire.Head, error) {
	if lookupErr != nil {
		return nil, lookupErr
	}
	o.resetHead()
	return &o.head, decodeHead(&o.head, encoded)
}

// PrepareGet precedes StartLookup.
func (o *Operation) PrepareGet(key []byte) error {
	if err := ValidateKey(key); err != nil {
		return err
	}
	o.lookup.IndexKey, o.lookup.NeedsBarrier = wire.AppendIndexKey(o.lookup.IndexKey[:0], o.tenant.ID, key), false
	o.cachedValue = o.gateway.cache.GetByKey(o.lookup.IndexKey)
	o.lookup.CachedHashPrefix = wire.GetHashPrefix(o.cachedValue.Hash)
	return nil
}

// StartLookup passes the operation to a new task, which runs resume and then calls FinishGet.
func (o *Operation) StartLookup(resume func(*eventloop.Task)) {
	o.gateway.index.StartLookup(&o.lookup, o.deadline, resume)
}

func (o *Operation) lookUp(key []byte, needsBarrier bool) (encodedHead []byte, err error) {
	if err := o.PrepareGet(key); err != nil {
		return nil, err
	}
	return o.runLookup(needsBarrier)
}

func (o *Operation) runLookup(needsBarrier bool) (encodedHead []byte, err error) {
	o.lookup.NeedsBarrier = needsBarrier
	return o.finishLookup(o.gateway.index.LookUp(o.task, &o.lookup, o.deadline))
}

// finishLookup takes the result of the first attempt, and repeats one that failed.
func (o *Operation) finishLookup(encodedHead []byte, err error) ([]byte, error) {
	for attempt := 0; ; attempt++ {
		startOffset := o.timing.assigned
		o.timing.endStage(stageIndex)
		if err == nil && o.input != nil { // The timing of a bulk request's part includes the request's upload.
			o.gateway.scheduler.RecordLookup(o.timing.assigned-startOffset, o.timing.startedAt.Add(o.timing.assigned))
		}
		switch {
		case err == nil && len(encodedHead) == 0:
			return nil, apierror.ErrNotFound
		case err == nil:
			return encodedHead, nil
		case !o.waitToRetry(attempt):
			return nil, apierror.Unavailablef("%v", err)
		}
		encodedHead, err = o.gateway.index.LookUp(o.task, &o.lookup, o.deadline)
	}
}

func decodeHead(head *wire.Head, encoded []byte) error {
	if err := head.UnmarshalVTUnsafe(encoded); err != nil || len(head.Hash) != body.HashSize {
		return apierror.Unavailablef("the index returned a malformed head of %d bytes", len(encoded))
	}
	return nil
}

// Value is a range of a verified value: a Download if the value is large, and otherwise Data.
type Value struct {
	Data     []byte // must not be modified
	Download *Download
}

// SelectWholeValue is an argument for Get.
func SelectWholeValue(head *wire.Head) (body.Range, bool) {
	return body.Range{End: int(head.Size)}, true
}

// Get returns the key's head, and the range of its value that selectRange returns for that head. If selectRange
// reports false, no storage node is contacted.
func (o *Operation) Get(key []byte, selectRange func(*wire.Head) (body.Range, bool)) (*wire.Head, Value, error) {
	if err := o.PrepareGet(key); err != nil {
		return nil, Value{}, err
	}
	var finished eventloop.Event
	o.StartLookup(func(*eventloop.Task) { finished.Set() })
	finished.Wait(o.task)
	return o.FinishGet(o.task, selectRange)
}

// FinishGet is Get for the key of PrepareGet, in the task that StartLookup has started.
func (o *Operation) FinishGet(task *eventloop.Task, selectRange func(*wire.Head) (body.Range, bool)) (*wire.Head, Value, error) {
	o.task = task
	head, err := o.storeHead(o.finishLookup(o.lookup.TakeResult()))
	for round := 1; err == nil; round++ {
		selected, needsValue := selectRange(head)
		if !needsValue {
			return head, Value{}, nil
		}
		if head.Size > bodycache.MaxSmallSize {
			o.gateway.cache.RecordCurrentBody(o.lookup.IndexKey, o.getCacheKey(body.Hash(head.Hash)), int(head.Size))
		}
		o.releaseBodies()
		value, loadErr := o.loadValue(head, selected)
		if loadErr == nil {
			return head, value, nil
		}
		// The body may have moved, or it was collected after an overwrite, which the leader may not have applied yet.
		failedVersion := head.Version
		if !o.waitToRefetch(round) {
			return nil, Value{}, loadErr
		}
		head, err = o.storeHead(o.runLookup(true))
		if head.GetVersion() != failedVersion {
			round = 0
		}
	}
	return nil, Value{}, err
}

func (o *Operation) loadValue(head *wire.Head, selected body.Range) (_ Value, err error) {
	if head.Size > maxUnstreamedBytes {
		download, err := o.openDownload(head, selected, false)
		return Value{Download: download}, err
	}
	var data []byte
	if isSmallValue(int(head.Size)) {
		data, err = o.loadSmallValue(o.lookup.IndexKey, head, valueCopies{o.cachedValue, o.lookup.Value})
	} else {
		data, err = o.loadBody(head, false)
	}
	if err != nil {
		return Value{}, err
	}
	return Value{Data: data[selected.Start:selected.End]}, nil
}

// waitToRefetch reports false if no round may follow failedRound, which counts from 1.
func (o *Operation) waitToRefetch(failedRound int) bool {
	const attemptsPerRound = 8 // so that the delay reaches routing.RetryDelay within maxFetchRounds
	return failedRound < maxFetchRounds && o.waitToRetry(attemptsPerRound*(failedRound-1))
}
