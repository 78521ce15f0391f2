package gateway

import (
	"io"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/body"
)

// GetMaxReservation returns the most memory that one operation can reserve: its tenant's whole share.
func (o *Operation) GetMaxReservation() int { return int(o.gateway.admission.budgetBytes / 2) }

// ReserveMemory waits for size bytes of the memory budget, at most GetMaxReservation. It first releases
// what the operation holds: operations that waited while they held memory could deadlock.
func (o *Operation) ReserveMemory(size int) (err error) {
	o.releaseUpload()
	o.upload = &Upload{}
	o.upload.userCount.Store(1)
	o.upload.reservation, err = o.gateway.admission.reserveMemory(o.tenant.ID, min(size, o.GetMaxReservation()), o.deadline)
	return err
}

// ResizeReservation changes the size of what ReserveMemory reserved. It fails instead of waiting.
func (o *Operation) ResizeReservation(size int) (err error) {
	held := &o.upload.reservation
	if size = min(size, o.GetMaxReservation()); int64(size) <= held.size {
		held.split(held.size - int64(size)).release()
		return nil
	}
	held.release()
	*held, err = o.gateway.admission.reserveMemory(o.tenant.ID, size, time.Now())
	return err
}

// split moves up to size bytes into a reservation of their own.
func (r *reservation) split(size int64) reservation {
	size = min(size, r.size)
	r.size -= size
	return reservation{r.pools, size}
}

// ReadBoundedValue is ReadValue for a source whose length is unknown, but less than bound. It reserves
// only that much, where ReadValue would reserve the largest size.
func (o *Operation) ReadBoundedValue(source io.Reader, bound int) (*Upload, error) {
	bound = min(bound, body.MaxSize+1)
	if err := o.ReserveMemory(bound); err != nil {
		return nil, err
	}
	data, size := make([]byte, bound), 0
	for size < bound {
		count, err := source.Read(data[size:])
		if size += count; err == io.EOF {
			break
		} else if err != nil {
			return nil, NewUploadError(size, err)
		}
	}
	if size == bound {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "value_too_large", "value is more than %d bytes, which is the limit", bound-1)
	}
	o.upload.Data = data[:size]
	return o.finishUnknownSize()
}
