package httpserver

import (
	"bytes"
	"iter"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// WriteFields restrict a write or add to what it stores. Ignoring one would apply another write than the sender meant.
var WriteFields = []string{
	"If-Match", "If-None-Match", "If-Unmodified-Since", "Idempotency-Key", "X-Write-Deadline", "X-Content-Hash",
	"Content-Digest", "Repr-Digest", "Digest", "Content-MD5", "Content-Range", "X-Metadata",
}

// CheckTrailerAnnouncement also covers a request without a body, which is what nginx makes of an empty chunked one.
func (e *Exchange) CheckTrailerAnnouncement() error {
	names := e.ListFields("Trailer")
	if len(names) == 0 {
		return nil
	}
	return checkTrailer(bytes.SplitSeq(bytes.Join(names, []byte(",")), []byte(",")))
}

// checkTrailer refuses WriteFields in a trailer. A header's announcement counts too, because a proxy may drop the trailer.
func checkTrailer(names iter.Seq[[]byte]) error {
	for actual := range names {
		for _, name := range WriteFields {
			if bytes.EqualFold(trimBlanks(actual), []byte(name)) {
				return apierror.Invalidf("header_unsupported", "the request has %s as a trailer; expected it as a header", name)
			}
		}
	}
	return nil
}
