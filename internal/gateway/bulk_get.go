package gateway

import (
	"errors"
	"net/http"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
)

// BulkItem is the result of GetMany for one key. Head is nil if the key is absent.
type BulkItem struct {
	Head  *wire.Head
	Value []byte // must not be modified

	copies valueCopies
}

// GetMany reads each key linearizably, but not all at one instant. It reserves memory for the values and
// for a response of the same size, or minReservation if that is more. That is set only when a request starts
// again, whose keys have been charged to the rate limit.
func (o *Operation) GetMany(keys [][]byte, maxBytes, minReservation int) ([]BulkItem, error) {
	if err := o.confirmGrant(); err != nil {
		return nil, err
	}
	if minReservation == 0 {
		o.chargeRequests(len(keys) - 1)
	}
	if err := o.waitForShare(admission.SizedWork, admission.Cost(len(keys))*admission.ReadCost); err != nil {
		return nil, err
	}
	for round := 1; ; round++ {
		// After a failure, a body may have moved, or its key was overwritten and the body collected.
		o.releaseBodies()
		// The heads come first, because the memory for all values must be reserved in one step.
		items, byteCount, err := o.readHeads(keys, round > 1)
		if err != nil {
			return nil, err
		}
		if byteCount > maxBytes {
			return nil, apierror.Errorf(http.StatusRequestEntityTooLarge, "response_too_large", "the values are %d bytes in total; the limit is %d", byteCount, maxBytes)
		}
		if err := o.waitForShare(admission.SizedWork, getBulkDownloadCost(items)); err != nil {
			return nil, err
		}
		if err := o.ReserveMemory(max(2*byteCount, minReservation)); err != nil {
			return nil, err
		}
		err = o.runConcurrently(stageFetch, len(items), func(worker *Operation, index int) (err error) {
			if item := &items[index]; item.Head != nil {
				item.Value, err = worker.loadBulkValue(keys[index], item)
			}
			return err
		})
		if err == nil || !o.waitToRefetch(round) {
			return items, err
		}
	}
}

func (o *Operation) loadBulkValue(key []byte, item *BulkItem) ([]byte, error) {
	head := item.Head
	if isSmallValue(int(head.Size)) {
		return o.loadSmallValue(wire.AppendIndexKey(nil, o.tenant.ID, key), head, item.copies)
	}
	if head.Size <= bodycache.MaxWholeSize {
		return o.loadBody(head, true)
	}
	download, err := o.openDownload(head, body.Range{End: int(head.Size)}, true)
	if err != nil {
		return nil, err
	}
	return download.readAll()
}

func (o *Operation) readHeads(keys [][]byte, needsBarrier bool) (items []BulkItem, byteCount int, err error) {
	items = make([]BulkItem, len(keys))
	err = o.runConcurrently(stageIndex, len(keys), func(worker *Operation, index int) error {
		encoded, err := worker.lookUp(keys[index], needsBarrier)
		if errors.Is(err, apierror.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		items[index] = BulkItem{Head: &wire.Head{}, copies: valueCopies{worker.cachedValue, worker.lookup.Value}}
		return decodeHead(items[index].Head, encoded)
	})
	for _, item := range items {
		byteCount += int(item.Head.GetSize())
	}
	return items, byteCount, err
}

func getBulkDownloadCost(items []BulkItem) (total admission.Cost) {
	for _, item := range items {
		total += admission.GetDownloadCost(int(item.Head.GetSize()))
	}
	return total
}
