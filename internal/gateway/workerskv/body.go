package workerskv

import (
	"errors"
	"io"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// bodyReader remembers a failure to receive a request body, which a parser would report as invalid syntax.
type bodyReader struct {
	source    io.Reader
	byteCount int
	failure   error
}

func (r *request) openBody() (reader *bodyReader, length int) {
	source, length := r.GetBody()
	return &bodyReader{source: source}, length
}

func (b *bodyReader) Read(destination []byte) (int, error) {
	if b.failure != nil {
		return 0, b.failure
	}
	count, err := b.source.Read(destination)
	b.byteCount += count
	if err != nil && err != io.EOF { // a wrapped EOF is a truncated chunk
		b.failure = inflight.NewUploadError(b.byteCount, err)
		return count, b.failure
	}
	return count, err
}

// decodeBody reserves the memory for a JSON request body, and passes it to decode, which must not keep it.
func (r *request) decodeBody(maxBytes int, decode func(text []byte) error) error {
	maxBytes = min(maxBytes, r.operation.GetMaxReservation()/bulkMemoryFactor)
	source, length := r.GetBody()
	receiver := &inflight.Receiver{Source: source, MaxSize: length, GetMemorySize: func(size int) int {
		return bulkMemoryFactor*size + writeOverheadBytes*min(size/minElementBytes, maxBulkWriteCount)
	}}
	if length < 0 {
		receiver.MaxSize = maxBytes
	}
	chunks, err := [][]byte(nil), inflight.ErrBodyTooLarge
	if length <= maxBytes {
		chunks, err = r.operation.ReceiveBody(receiver)
	}
	if errors.Is(err, inflight.ErrBodyTooLarge) {
		return apierror.Errorf(apierror.KindTooLarge, "body_too_large", "the request body exceeds the limit of %d bytes", maxBytes)
	} else if err != nil {
		return err
	}
	text := buffer.Join(chunks)
	defer buffer.Put(text)
	err = decode(text)
	if _, isClassified := errors.AsType[*apierror.Error](err); err != nil && !isClassified {
		return apierror.Invalidf("body_invalid", "the request body is invalid: %.300s", err.Error())
	}
	return err
}
