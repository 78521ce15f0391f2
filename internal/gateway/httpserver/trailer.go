package httpserver

import (
	"bytes"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// WriteFields restrict a write or add to what it stores. Ignoring one would apply another write than the sender meant.
var WriteFields = []string{
	"If-Match", "If-None-Match", "If-Unmodified-Since", "Idempotency-Key", "X-Write-Deadline", "X-Content-Hash",
	"Content-Digest", "Repr-Digest", "Digest", "Content-MD5", "Content-Range", "X-Metadata",
}

// CheckTrailerAnnouncement also covers a request without a body, which is what nginx makes of an empty chunked one.
func (e *Exchange) CheckTrailerAnnouncement() error { return checkTrailer(&e.Request.Header) }

// checkTrailer refuses WriteFields in a trailer. A header's announcement counts too, because a proxy may drop the trailer.
func checkTrailer(header *fasthttp.RequestHeader) error {
	for _, actual := range header.PeekTrailerKeys() {
		for _, name := range WriteFields {
			if bytes.EqualFold(actual, []byte(name)) {
				return apierror.Invalidf("header_unsupported", "the request has %s as a trailer; expected it as a header", name)
			}
		}
	}
	return nil
}
