package writepath

import (
	"cmp"
	"errors"
	"io"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// newValueTooLargeError describes a value of unknown size that was not read beyond limit.
func newValueTooLargeError(limit int) error {
	return apierror.Errorf(apierror.KindTooLarge, "value_too_large", "value is more than %d bytes, which is the limit", limit)
}

// Upload is a hashed value in memory.
type Upload = storageclient.Upload

// NewUpload hashes a value that is in memory already.
func (w *Writer) NewUpload(data []byte) *Upload {
	w.request.PrepareToProcess(len(data))
	return storageclient.NewUpload(data)
}

// ReadValue reads and hashes source, which gives size bytes or an error. size is negative if it is unknown.
func (w *Writer) ReadValue(source io.Reader, size int) (*Upload, error) {
	if size < 0 {
		return w.ReadBoundedValue(source, w.request.LimitValueSize(body.MaxSize))
	}
	if err := cmp.Or(limits.ValidateValueSize(size), w.request.AuthorizeValueSize(size)); err != nil {
		return nil, err
	}
	if size > body.ChunkSize {
		return w.receiveUpload(source, size, w.service.scheduler.IsCharging())
	}
	if err := w.request.WaitForBandwidth(size, admission.GetUploadCost); err != nil {
		return nil, err
	}
	// The cache keeps this allocation.
	if err := w.request.ReserveMemory(size); err != nil {
		return nil, err
	}
	defer w.request.FinishReceiving()
	data := make([]byte, size)
	if count, err := io.ReadFull(source, data); err != nil {
		return nil, inflight.NewUploadError(count, err)
	}
	return w.NewUpload(data), nil
}

// ReadBoundedValue is ReadValue for a source whose length is unknown, but at most bound.
func (w *Writer) ReadBoundedValue(source io.Reader, bound int) (*Upload, error) {
	return w.receiveUpload(source, min(bound, body.MaxSize), false)
}

// receiveUpload charges the value once it has arrived: a flood's first uploads all start before the congestion that they
// cause, and most of their work is storing them. With isChargedEarly, only a slow client's value above ProbeBytes is
// left until then. It may arrive minutes later, and must not use up the tenant's present share.
func (w *Writer) receiveUpload(source io.Reader, maxSize int, isChargedEarly bool) (*Upload, error) {
	var hasher body.Hasher
	receiver := &inflight.Receiver{Source: source, MaxSize: maxSize, GetMemorySize: func(size int) int { return size }, Observe: hasher.AddChunk}
	isCharged := false
	chargeOnce := func(size int) error {
		if isCharged {
			return nil
		}
		isCharged = true
		return w.request.WaitForBandwidth(size, admission.GetUploadCost)
	}
	if isChargedEarly && maxSize > inflight.ProbeBytes {
		receiver.AdmitRest = func() error { return chargeOnce(maxSize) }
	} else if isChargedEarly {
		if err := chargeOnce(maxSize); err != nil {
			return nil, err
		}
	}
	chunks, err := w.request.ReceiveBody(receiver)
	if errors.Is(err, inflight.ErrBodyTooLarge) {
		return nil, newValueTooLargeError(maxSize)
	} else if err != nil {
		return nil, err
	}
	size := buffer.CountBytes(chunks)
	if err := chargeOnce(size); err != nil {
		buffer.PutAll(chunks)
		return nil, err
	}
	hash, _ := hasher.Finish()
	return &Upload{Parts: chunks, IsPooled: true, Size: size, Hash: hash}, nil
}
