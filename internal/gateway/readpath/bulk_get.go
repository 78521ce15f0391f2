package readpath

import (
	"bytes"
	"errors"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// BulkItem is the result of GetMany for one key. Head is nil if the key is absent.
type BulkItem struct {
	Head  *wire.Head
	Value []byte // must not be modified

	copies valueCopies
}

// GetMany reads each key linearizably, but not all at one instant. It reserves memory for the values and
// for a response of the same size, or minReservation if that is more. That is set only when a request starts
// again, whose keys have been charged to the rate limit. maxBytes is at most body.MaxSize.
func (r *Reader) GetMany(keys [][]byte, maxBytes, minReservation int) ([]BulkItem, error) {
	if err := r.request.ConfirmGrant(); err != nil {
		return nil, err
	}
	if minReservation == 0 {
		r.request.ChargeBulkKeys(len(keys))
	}
	if err := r.request.WaitForShare(admission.SizedWork, admission.Cost(len(keys))*admission.ReadCost); err != nil {
		return nil, err
	}
	var bodyErr error
	for rounds := r.request.StartAttempts(fetchRounds); rounds.Next(); {
		// After a failure, a body may have moved, or its key was overwritten and the body collected.
		r.ReleaseBodies()
		// The heads come first, because the memory for all values must be reserved in one step.
		items, byteCount, err := r.readHeads(keys, rounds.IsRetry())
		if err != nil {
			return nil, err
		}
		if byteCount > maxBytes {
			return nil, apierror.Errorf(apierror.KindTooLarge, "response_too_large",
				"the values are %d bytes in total; the limit is %d", byteCount, maxBytes)
		}
		if err := r.request.WaitForShare(admission.SizedWork, getBulkDownloadCost(items)); err != nil {
			return nil, err
		}
		if err := r.request.ReserveMemory(max(2*byteCount, minReservation)); err != nil {
			return nil, err
		}
		bodyErr = r.readValues(items)
		if bodyErr == nil {
			return items, nil
		}
	}
	return nil, bodyErr
}

func (r *Reader) readHeads(keys [][]byte, needsBarrier bool) (items []BulkItem, byteCount int, err error) {
	items = make([]BulkItem, len(keys))
	err = r.runWorkers(inflight.StageIndex, len(keys), func(worker *Reader, index int) error {
		if err := worker.prepareLookup(keys[index]); err != nil {
			return err
		}
		worker.lookup.NeedsBarrier = needsBarrier
		head, err := worker.lookUpHead(new(wire.Head), false)
		if errors.Is(err, apierror.ErrNotFound) {
			return nil
		}
		items[index] = BulkItem{Head: head, copies: worker.getValueCopies()}
		items[index].copies.indexKey = bytes.Clone(worker.lookup.IndexKey)
		return err
	})
	for _, item := range items {
		byteCount += int(item.Head.GetSize())
	}
	return items, byteCount, err
}

// readValues requires that the request's reservation covers all values.
func (r *Reader) readValues(items []BulkItem) error {
	return r.runWorkers(inflight.StageFetch, len(items), func(worker *Reader, index int) error {
		item := &items[index]
		if item.Head == nil {
			return nil
		}
		value, err := worker.readBody(item.Head, item.copies, body.Range{End: int(item.Head.Size)}, &r.request.Reservation)
		item.Value = value.Data
		return err
	})
}

var workerPool = sync.Pool{New: func() any { return new(Reader) }}

// runWorkers gives each call of run its own Reader. The bodies that those fetch stay valid as long as r's.
func (r *Reader) runWorkers(timed inflight.Stage, count int, run func(worker *Reader, index int) error) error {
	var loadedMutex sync.Mutex
	return r.request.RunConcurrently(timed, count, func(part *inflight.Request, index int) error {
		worker := workerPool.Get().(*Reader)
		worker.Begin(r.service, part)
		err := run(worker, index)
		loadedMutex.Lock()
		r.loaded, worker.loaded = append(r.loaded, worker.loaded...), nil
		loadedMutex.Unlock()
		worker.Close()
		workerPool.Put(worker)
		return err
	})
}

func getBulkDownloadCost(items []BulkItem) (total admission.Cost) {
	for _, item := range items {
		total += admission.GetDownloadCost(int(item.Head.GetSize()))
	}
	return total
}
