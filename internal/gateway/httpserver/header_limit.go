package httpserver

import (
	"bytes"
	"fmt"

	"github.com/valyala/fasthttp"
)

const (
	// A parsed field takes about 20 times the memory of the shortest line.
	maxHeaderFields = 128
	// maxRetainedHeaderBytes bounds the input after which a recycled request header is replaced.
	maxRetainedHeaderBytes = 8 << 10
)

// ErrTooManyFields is passed to Handler.ServeError.
var ErrTooManyFields = fmt.Errorf("the request has more than %d header fields, which is the limit", maxHeaderFields)

// checkFieldCount takes the field lines of a header, and the number of names in its Trailer field.
func checkFieldCount(lines []byte, trailerCount int) error {
	if 1+bytes.Count(bytes.TrimSpace(lines), []byte("\n"))+trailerCount > maxHeaderFields {
		return ErrTooManyFields
	}
	return nil
}

// trimRequestHeader follows the handler, and frees a header that may have grown. fasthttp keeps the largest buffer
// that each field has ever needed, which a connection would hold while it waits for its peer.
func (m *messages) trimRequestHeader(isMalformed bool) {
	if isMalformed || m.parsedByteCount > maxRetainedHeaderBytes {
		m.Request.Header, m.Target, m.parsedByteCount = fasthttp.RequestHeader{}, Target{}, 0
	}
}
