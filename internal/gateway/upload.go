package gateway

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	uploadBaseTimeout       = 10 * time.Second
	minUploadBytesPerSecond = 16 << 10
)

// GetUploadTimeout returns the time for byteCount bytes of a value that has an Idempotency-Key.
func GetUploadTimeout(byteCount int) time.Duration {
	return uploadBaseTimeout + time.Duration(byteCount)*time.Second/minUploadBytesPerSecond
}

// NewUploadError describes a request that could not be read beyond byteCount bytes of its body. A timeout
// is not the client's fault if this process was paused, so it gets a status that invites a retry.
func NewUploadError(byteCount int, cause error) error {
	if refusal, isRefusal := errors.AsType[*apierror.Error](cause); isRefusal {
		return refusal
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return apierror.Errorf(http.StatusServiceUnavailable, "upload_timeout", "the request stalled after %d bytes of its body", byteCount)
	}
	return apierror.Invalidf("upload_incomplete", "the request body ended after %d bytes: %v", byteCount, cmp.Or(cause, io.ErrUnexpectedEOF))
}

// newValueTooLargeError describes a value of unknown size that was not read beyond limit.
func newValueTooLargeError(limit int) error {
	return apierror.Errorf(http.StatusRequestEntityTooLarge, "value_too_large", "value is more than %d bytes, which is the limit", limit)
}

// Upload is a hashed value in memory.
type Upload = storageclient.Upload

// NewUpload hashes a value that is in memory already.
func (o *Operation) NewUpload(data []byte) *Upload {
	o.PrepareToProcess(len(data))
	return &Upload{Parts: [][]byte{data}, Size: len(data), Hash: body.Sum(data)}
}

// ReadValue reads and hashes source, which gives size bytes or an error. size is negative if it is unknown.
func (o *Operation) ReadValue(source io.Reader, size int) (*Upload, error) {
	if size < 0 {
		return o.ReadBoundedValue(source, body.MaxSize)
	}
	if err := ValidateValueSize(size); err != nil {
		return nil, err
	}
	if size > body.ChunkSize {
		return o.receiveUpload(source, size, o.gateway.scheduler.IsCharging())
	}
	if err := o.waitForBandwidth(size, admission.GetUploadCost); err != nil {
		return nil, err
	}
	// The cache keeps this allocation.
	if err := o.ReserveMemory(size); err != nil {
		return nil, err
	}
	defer o.finishReceiving()
	data := make([]byte, size)
	if count, err := io.ReadFull(source, data); err != nil {
		return nil, NewUploadError(count, err)
	}
	return o.NewUpload(data), nil
}

// ReadBoundedValue is ReadValue for a source whose length is unknown, but at most bound.
func (o *Operation) ReadBoundedValue(source io.Reader, bound int) (*Upload, error) {
	return o.receiveUpload(source, min(bound, body.MaxSize), false)
}

// receiveUpload charges the value once it has arrived: a flood's first uploads all start before the congestion that they
// cause, and most of their work is storing them. With isChargedEarly, only a slow client's value above probeBytes is
// left until then. It may arrive minutes later, and must not use up the tenant's present share.
func (o *Operation) receiveUpload(source io.Reader, maxSize int, isChargedEarly bool) (*Upload, error) {
	var hasher body.Hasher
	receiver := &Receiver{Source: source, MaxSize: maxSize, GetMemorySize: func(size int) int { return size }, observe: hasher.AddChunk}
	isCharged := false
	chargeOnce := func(size int) error {
		if isCharged {
			return nil
		}
		isCharged = true
		return o.waitForBandwidth(size, admission.GetUploadCost)
	}
	if isChargedEarly && maxSize > probeBytes {
		receiver.admitRest = func() error { return chargeOnce(maxSize) }
	} else if isChargedEarly {
		if err := chargeOnce(maxSize); err != nil {
			return nil, err
		}
	}
	chunks, err := o.ReceiveBody(receiver)
	if errors.Is(err, ErrBodyTooLarge) {
		return nil, newValueTooLargeError(maxSize)
	} else if err != nil {
		return nil, err
	}
	if err := chargeOnce(receiver.size); err != nil {
		buffer.PutAll(chunks)
		return nil, err
	}
	hash, _ := hasher.Finish()
	return &Upload{Parts: chunks, IsPooled: true, Size: receiver.size, Hash: hash}, nil
}
