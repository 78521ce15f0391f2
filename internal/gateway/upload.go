package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

const (
	uploadBaseTimeout       = 10 * time.Second
	minUploadBytesPerSecond = 256 << 10
)

// GetUploadTimeout returns the time within which a client must have sent byteCount bytes of a value.
func GetUploadTimeout(byteCount int) time.Duration {
	return uploadBaseTimeout + time.Duration(byteCount)*time.Second/minUploadBytesPerSecond
}

// NewUploadError describes a request that could not be read beyond byteCount bytes of its body. A timeout
// is not the client's fault if this process was paused, so it gets a status that invites a retry.
func NewUploadError(byteCount int, cause error) error {
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return apierror.Errorf(http.StatusServiceUnavailable, "upload_timeout", "the request stalled after %d bytes of its body; the timeout for those is %s", byteCount, GetUploadTimeout(byteCount))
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
	return &Upload{Data: data, Hash: body.Sum(data)}
}

// ReadValue reads and hashes a value of size bytes, or up to the end of source if size is negative.
func (o *Operation) ReadValue(source io.Reader, size int) (*Upload, error) {
	if size < 0 {
		return o.ReadBoundedValue(source, body.MaxSize)
	}
	if err := ValidateValueSize(size); err != nil {
		return nil, err
	}
	if err := o.waitForBandwidth(size, admission.GetUploadCost); err != nil {
		return nil, err
	}
	if err := o.ReserveMemory(size); err != nil {
		return nil, err
	}
	defer o.FinishReceiving()
	data := make([]byte, size)
	hash, count, err := body.ReadAndSum(source, data, nil)
	if err != nil {
		return nil, NewUploadError(count, err)
	}
	return &Upload{Data: data, Hash: hash}, nil
}

// FinishReceiving follows the reading of the request's body.
func (o *Operation) FinishReceiving() {
	o.timing.endStage(stageReceive)
	o.updateDeadline()
}

// ReadBoundedValue is ReadValue for a source whose length is unknown, but at most bound. Unless the value is small, it
// reserves bound in one step: uploads that grew their reservations could deadlock.
func (o *Operation) ReadBoundedValue(source io.Reader, bound int) (*Upload, error) {
	bound = min(bound, body.MaxSize)
	var content bytes.Buffer
	for _, limit := range []int{min(admission.MaxUnreservedBytes, bound), bound} {
		if err := o.ReserveMemory(limit); err != nil {
			return nil, err
		}
		_, err := content.ReadFrom(io.LimitReader(source, int64(limit+1-content.Len())))
		if o.FinishReceiving(); err != nil {
			return nil, NewUploadError(content.Len(), err)
		}
		if content.Len() <= limit {
			upload := o.NewUpload(buffer.Clone(content.Bytes())) // drops the spare capacity
			return upload, cmp.Or(o.ResizeReservation(content.Len()), o.waitForBandwidth(content.Len(), admission.GetUploadCost))
		}
	}
	return nil, newValueTooLargeError(bound)
}
