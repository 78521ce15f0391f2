package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// A write waits for one commit whatever the load, so the duration of a bulk request depends on this bound.
const maxBulkConcurrency = 512

// BulkWrite is one put or delete of WriteMany.
type BulkWrite struct {
	Key        []byte
	IsDelete   bool
	Value      []byte // must not be modified afterwards
	Attributes Attributes
	// IsApplied is set once the write is acknowledged.
	IsApplied bool
}

// Validate checks the write against the limits, so that a request can be refused before any of it takes effect.
func (w *BulkWrite) Validate() error {
	return cmp.Or(ValidateKey(w.Key), ValidateValueSize(len(w.Value)), w.Attributes.Validate())
}

// WriteMany applies valid writes of distinct keys, concurrently and not atomically. The values count against
// what ReserveMemory reserved. It stops at the first failure, which is a 504 if any write may have taken effect.
func (o *Operation) WriteMany(writes []BulkWrite) error {
	o.chargeRequests(len(writes) - 1)
	o.restartDeadline()
	if err := o.checkEarliestExpiry(writes); err != nil {
		return err
	}
	if err := o.chargeBulkQuota(writes); err != nil {
		return err
	}
	waitForItem, err := o.reserveBatch(getBulkWriteCost(writes), len(writes))
	if err != nil {
		return err
	}
	var reservationMutex sync.Mutex
	var appliedCount atomic.Int64
	var mayHaveApplied atomic.Bool
	err = o.runConcurrently(len(writes), func(worker *Operation, index int) (err error) {
		waitForItem(index)
		write := &writes[index]
		if write.IsDelete {
			err = worker.Delete(write.Key, WriteOptions{})
		} else {
			// The slowest storage node may use the value after the response, so it takes its memory along.
			upload := NewUpload(write.Value)
			reservationMutex.Lock()
			upload.reservation = o.upload.reservation.split(int64(len(write.Value)))
			reservationMutex.Unlock()
			_, err = worker.Put(write.Key, upload, write.Attributes, WriteOptions{})
			upload.release()
		}
		write.IsApplied = err == nil
		if write.IsApplied {
			appliedCount.Add(1)
		} else if Classify(err).Status == http.StatusGatewayTimeout {
			mayHaveApplied.Store(true)
		}
		return err
	})
	if err != nil && (appliedCount.Load() > 0 || mayHaveApplied.Load()) {
		return Errorf(http.StatusGatewayTimeout, "bulk_incomplete", "%d of %d writes took effect, and the others may or may not have: %v", appliedCount.Load(), len(writes), err)
	}
	return err
}

// chargeBulkQuota admits the puts among writes as one, so that a quota refuses all of a request or none of it.
func (o *Operation) chargeBulkQuota(writes []BulkWrite) error {
	byteCount, hasPut := 0, false
	for _, write := range writes {
		byteCount, hasPut = byteCount+len(write.Value), hasPut || !write.IsDelete
	}
	if !hasPut {
		return nil
	}
	err := o.gateway.chargeQuota(o.tenant, byteCount)
	o.tenant.QuotaBytes = 0 // exempts the single puts
	return err
}

// checkEarliestExpiry refuses a past expiry before any write starts. It asks the key's group, because this machine's
// clock may be wrong.
func (o *Operation) checkEarliestExpiry(writes []BulkWrite) error {
	var key []byte
	var expiresAt int64
	for _, write := range writes {
		if next := write.Attributes.ExpiresAt; next > 0 && (expiresAt == 0 || next < expiresAt) {
			key, expiresAt = write.Key, next
		}
	}
	if expiresAt == 0 {
		return nil
	}
	leaders, groupID := o.gateway.leaders, o.gateway.Maps.Get().FindIndexGroup(wire.AppendIndexKey(nil, o.tenant.ID, key))
	for attempt := 0; ; attempt++ {
		err := leaders.fetchGroupTime(groupID, o.deadline)
		if err == nil {
			break
		}
		if !o.waitToRetry(attempt) {
			return newUnavailableError("index group %d did not answer: %v", groupID, err)
		}
	}
	if nowMs, _ := leaders.convertToGroupTime(groupID, time.Now()); expiresAt*1000 <= nowMs {
		failure := Classify(newPastExpiryError(expiresAt))
		return Errorf(failure.Status, failure.Code, "key %.100q: %s", key, failure.Message)
	}
	return nil
}

// BulkItem is the result of GetMany for one key. Head is nil if the key is absent.
type BulkItem struct {
	Head  *wire.Head
	Value []byte // must not be modified
	// IsEncoded is false if the encoding refused the value.
	IsEncoded bool
}

// GetMany reads each key linearizably, but not all at one instant. It reserves memory for the values and
// for a response of the same size.
func (o *Operation) GetMany(keys [][]byte, maxBytes int, encoding Encoding) ([]BulkItem, error) {
	o.chargeRequests(len(keys) - 1)
	if err := o.waitForShare(sizedWork, Cost(len(keys))*ReadCost); err != nil {
		return nil, err
	}
	for round := 1; ; round++ {
		// The heads come first, because the memory for all values must be reserved in one step.
		items, byteCount, err := o.readHeads(keys, round > 1)
		if err != nil {
			return nil, err
		}
		if byteCount > maxBytes {
			return nil, Errorf(http.StatusRequestEntityTooLarge, "response_too_large", "the values are %d bytes in total; the limit is %d", byteCount, maxBytes)
		}
		if err := o.waitForShare(sizedWork, getBulkDownloadCost(items)); err != nil {
			return nil, err
		}
		if err := o.ReserveMemory(2 * byteCount); err != nil {
			return nil, err
		}
		// After a failure, a body may have moved, or its key was overwritten and the body collected.
		err = o.loadItems(items, encoding)
		if err == nil || !o.waitToRefetch(round) {
			return items, err
		}
	}
}

func (o *Operation) readHeads(keys [][]byte, needsBarrier bool) (items []BulkItem, byteCount int, err error) {
	items = make([]BulkItem, len(keys))
	err = o.runConcurrently(len(keys), func(worker *Operation, index int) error {
		if _, err := worker.findHead(keys[index], needsBarrier); errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		items[index].Head = &wire.Head{}
		return decodeHead(items[index].Head, bytes.Clone(worker.lookup.encodedHead))
	})
	for _, item := range items {
		byteCount += int(item.Head.GetSize())
	}
	return items, byteCount, err
}

// chargeRequests counts further requests against the tenant's rate limit. The limiter goes into debt, and
// later requests get 429 until it is repaid: otherwise a bulk request above the burst could never be admitted.
func (o *Operation) chargeRequests(count int) {
	limit := o.tenant.RequestsPerSecond
	for now := time.Now(); limit > 0 && count > 0; count -= int(limit) {
		o.gateway.admission.getTenant(o.tenant.ID).getLimiter(limit).ReserveN(now, min(count, int(limit)))
	}
}

// runConcurrently calls run for the indexes 0 to count-1, until one fails or the deadline passes. Every
// worker but the first counts as a request in progress, and starts only while the gateway is under half full.
func (o *Operation) runConcurrently(count int, run func(worker *Operation, index int) error) error {
	var nextIndex atomic.Int64
	failures := make([]error, count)
	work := func(worker *Operation) {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			if time.Now().After(o.deadline) {
				failures[index] = newUnavailableError("key %d of %d was not started within %s", index+1, count, answerTimeout)
			} else {
				failures[index] = run(worker, index)
			}
			if failures[index] != nil {
				nextIndex.Store(int64(count))
			}
		}
	}
	var workers sync.WaitGroup
	unlimited := clustermap.Account{ID: o.tenant.ID, Name: o.tenant.Name}
	for range min(count, maxBulkConcurrency) - 1 {
		if o.gateway.admission.requestCount.Load() >= maxRequests/2 {
			break
		}
		worker, err := o.gateway.Begin(unlimited, o.deadline.Add(-answerTimeout))
		if err != nil {
			break
		}
		worker.tenant = o.tenant
		workers.Go(func() {
			defer worker.Close()
			work(worker)
		})
	}
	work(o)
	workers.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return failures[index]
	}
	return nil
}
