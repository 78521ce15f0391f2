package writepath

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// BulkWrite is one put or delete of WriteMany.
type BulkWrite struct {
	Key        []byte
	IsDelete   bool
	Value      []byte // must not be modified afterwards
	Attributes Attributes
	Attempt    ClientAttempt
	// IsApplied is set once the write is acknowledged.
	IsApplied bool
}

// Validate checks the write against the limits, so that a request can be refused before any of it takes effect.
func (b *BulkWrite) Validate() error {
	return cmp.Or(limits.ValidateKey(b.Key), limits.ValidateValueSize(len(b.Value)), b.Attributes.Validate())
}

func (b *BulkWrite) getAction() inflight.Action {
	if b.IsDelete {
		return inflight.ActionDelete
	}
	return inflight.ActionWrite
}

// WriteMany applies valid writes of distinct keys, concurrently and not atomically. The values count against
// what ReserveMemory reserved. It stops at the first failure, except a superseded retry, and returns 504 if any write may have taken effect.
func (w *Writer) WriteMany(writes []BulkWrite) error {
	for _, write := range writes {
		if err := cmp.Or(w.request.Authorize(write.getAction(), write.Key), w.request.AuthorizeValueSize(len(write.Value))); err != nil {
			return err
		}
	}
	w.request.ChargeBulkKeys(len(writes))
	if err := w.request.ConfirmValidity(); err != nil {
		return err
	}
	if err := w.checkEarliestExpiry(writes); err != nil {
		return err
	}
	if err := w.chargeBulkQuota(writes); err != nil {
		return err
	}
	if err := w.request.WaitForShare(admission.SizedWork, 0); err != nil {
		return err
	}
	var reservationMutex sync.Mutex
	var appliedCount atomic.Int64
	var mayHaveApplied, isAnySuperseded atomic.Bool
	err := w.runWorkers(inflight.StageStore, len(writes), func(worker Writer, index int) (err error) {
		write := &writes[index]
		worker.paceBulkWrite(write)
		if write.IsDelete {
			err = worker.Delete(write.Key, Options{Attempt: write.Attempt})
		} else {
			reservationMutex.Lock()
			worker.request.Reservation = w.request.Reservation.Split(int64(len(write.Value)))
			reservationMutex.Unlock()
			_, err = worker.Put(write.Key, worker.NewUpload(write.Value), write.Attributes, Options{Attempt: write.Attempt})
		}
		write.IsApplied = err == nil
		if write.IsApplied {
			appliedCount.Add(1)
		} else if apierror.Classify(err).Kind == apierror.KindOutcomeUnknown {
			mayHaveApplied.Store(true)
		}
		if errors.Is(err, errSuperseded) { // Every further retry would stop at the same key.
			isAnySuperseded.Store(true)
			return nil
		}
		return err
	})
	if err == nil && isAnySuperseded.Load() {
		err = errSuperseded
	}
	if err != nil && (appliedCount.Load() > 0 || mayHaveApplied.Load()) {
		return apierror.Errorf(apierror.KindOutcomeUnknown, "bulk_incomplete", "%d of %d writes took effect, and the others may or may not have: %v", appliedCount.Load(), len(writes), err)
	}
	return err
}

// runWorkers gives each call of run a Writer that can only put and delete.
func (w *Writer) runWorkers(timed inflight.Stage, count int, run func(worker Writer, index int) error) error {
	return w.request.RunConcurrently(timed, count, func(part *inflight.Request, index int) error {
		return run(w.service.NewWriter(part, nil), index)
	})
}

// paceBulkWrite charges one write of a request that has begun. A refusal would leave that incomplete, so
// the writes wait only in the first half of the request's time.
func (w *Writer) paceBulkWrite(write *BulkWrite) {
	if scheduler, request := w.service.scheduler, w.request.Describe(); scheduler.IsContended() {
		request.Deadline = w.request.ArrivedAt.Add(limits.AnswerTimeout / 2)
		_ = scheduler.WaitForShare(request, admission.SizedWork, admission.WriteCost+admission.GetUploadCost(len(write.Value)))
	}
}

// chargeBulkQuota admits the puts among writes as one, so that a quota refuses all of a request or none of it.
func (w *Writer) chargeBulkQuota(writes []BulkWrite) error {
	byteCount, hasPut := 0, false
	for _, write := range writes {
		byteCount, hasPut = byteCount+countChargedBytes(write.Key, len(write.Value), write.Attributes), hasPut || !write.IsDelete
	}
	if !hasPut {
		return nil
	}
	err := w.chargeQuota(byteCount)
	w.request.Tenant.QuotaBytes = 0 // exempts the single puts
	return err
}

// checkEarliestExpiry refuses a past expiry before any write starts. It asks the key's group, because this machine's
// clock may be wrong.
func (w *Writer) checkEarliestExpiry(writes []BulkWrite) error {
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
	index, groupID := w.service.index, w.service.Maps.Get().FindIndexGroup(wire.AppendIndexKey(nil, w.request.Tenant.ID, key))
	var err error
	for attempts := w.request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		var timeMs, latestTimeMs int64
		timeMs, latestTimeMs, err = index.FetchTimeRange(w.request.Task, groupID, w.request.Deadline)
		switch {
		case err != nil:
			err = apierror.Unavailablef("index group %d did not answer: %v", groupID, err)
		case expiresAt*1000 <= timeMs:
			return nameKey(key, newPastExpiryError(expiresAt))
		case expiresAt*1000 <= latestTimeMs:
			err = apierror.Unavailablef("key %.100q: index group %d cannot tell yet whether expires_at %d passed during its downtime", key, groupID, expiresAt)
		default:
			return nil
		}
	}
	return err
}
