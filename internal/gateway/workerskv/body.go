package workerskv

import (
	"io"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

// bodyReader remembers a failure to receive a request body, which a parser would report as invalid syntax.
type bodyReader struct {
	source    io.Reader
	byteCount int
	failure   error
}

func (r *request) openBody() (reader *bodyReader, length int) {
	source, length := httpio.OpenBody(r.RequestCtx)
	return &bodyReader{source: source}, length
}

func (b *bodyReader) Read(destination []byte) (int, error) {
	if b.failure != nil {
		return 0, b.failure
	}
	count, err := b.source.Read(destination)
	b.byteCount += count
	if err != nil && err != io.EOF { // a wrapped EOF is a truncated chunk
		b.failure = gateway.NewUploadError(b.byteCount, err)
		return count, b.failure
	}
	return count, err
}
