package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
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
		return Errorf(http.StatusServiceUnavailable, "upload_timeout", "the request stalled after %d bytes of its body; the timeout for those is %s", byteCount, GetUploadTimeout(byteCount))
	}
	return Invalidf("upload_incomplete", "the request body ended after %d bytes: %v", byteCount, cmp.Or(cause, io.ErrUnexpectedEOF))
}

// newValueTooLargeError describes a value of unknown size that was not read beyond limit.
func newValueTooLargeError(limit int) error {
	return Errorf(http.StatusRequestEntityTooLarge, "value_too_large", "value is more than %d bytes, which is the limit", limit)
}

// Upload is a value in memory, counted against the memory budget until the operation is closed and
// every storage node has answered.
type Upload struct {
	Data []byte // must not be modified
	Hash body.Hash

	userCount   atomic.Int32
	reservation reservation
}

// NewUpload hashes a value that is in memory already, and reserves nothing for it.
func NewUpload(data []byte) *Upload {
	upload := &Upload{Data: data, Hash: body.Sum(data)}
	upload.userCount.Store(1)
	return upload
}

func (u *Upload) release() {
	if u.userCount.Add(-1) == 0 {
		u.reservation.release()
	}
}

func (o *Operation) releaseUpload() {
	if o.upload != nil {
		o.upload.release()
		o.upload = nil
	}
}

// resetUpload replaces the operation's upload by an empty one.
func (o *Operation) resetUpload() {
	o.releaseUpload()
	o.upload = &Upload{}
	o.upload.userCount.Store(1)
}

// ReadValue reads and hashes a value of size bytes, or up to the end of source if size is negative.
// The time of the reading extends the operation's deadline; the waits for bandwidth and memory do not.
func (o *Operation) ReadValue(source io.Reader, size int) (*Upload, error) {
	if err := ValidateValueSize(size); err != nil {
		return nil, err
	}
	if err := o.waitForBandwidth(size, uploadWeight); err != nil {
		return nil, err
	}
	o.resetUpload()
	upload := o.upload
	var err error
	if size >= 0 {
		err = o.readInto(upload, source, size)
	} else {
		err = o.readUnknownSize(upload, source)
	}
	if _, isRefusal := errors.AsType[*Error](err); isRefusal {
		return nil, err
	} else if err != nil {
		return nil, NewUploadError(len(upload.Data), err)
	}
	if size < 0 {
		return o.finishUnknownSize()
	}
	o.restartDeadline()
	return upload, nil
}

// finishUnknownSize charges and hashes a value that was just read, and whose size was not known before.
func (o *Operation) finishUnknownSize() (*Upload, error) {
	o.restartDeadline()
	if err := o.waitForBandwidth(len(o.upload.Data), uploadWeight); err != nil {
		return nil, err
	}
	o.upload.Hash = body.Sum(o.upload.Data)
	return o.upload, nil
}

func (o *Operation) readInto(upload *Upload, source io.Reader, size int) (err error) {
	if upload.reservation, err = o.waitForMemory(size); err != nil {
		return err
	}
	data := make([]byte, size)
	hash, count, err := body.ReadAndSum(source, data, nil)
	upload.Data, upload.Hash = data[:count], hash
	return err
}

// readUnknownSize reserves the largest size in one step: uploads that grew their reservations could deadlock.
func (o *Operation) readUnknownSize(upload *Upload, source io.Reader) (err error) {
	var content bytes.Buffer
	_, err = content.ReadFrom(io.LimitReader(source, maxUnreservedBytes+1))
	if err == nil && content.Len() > maxUnreservedBytes {
		o.restartDeadline()
		if upload.reservation, err = o.waitForMemory(body.MaxSize); err == nil {
			_, err = content.ReadFrom(io.LimitReader(source, int64(body.MaxSize+1-content.Len())))
		}
	}
	upload.Data = content.Bytes()
	if err != nil {
		return err
	}
	if content.Len() > body.MaxSize {
		return newValueTooLargeError(body.MaxSize)
	}
	upload.Data = buffer.Clone(upload.Data) // drops the spare capacity
	return nil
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
		size += count
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, NewUploadError(size, err)
		}
	}
	if size == bound {
		return nil, newValueTooLargeError(bound - 1)
	}
	o.upload.Data = data[:size]
	return o.finishUnknownSize()
}
