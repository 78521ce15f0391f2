package httpio

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// DeadlineHeader carries the deadline of a native write.
const DeadlineHeader = "X-Write-Deadline"

// writeHeaders restrict a write or add to what it stores. Ignoring one would apply another write than the sender meant.
var writeHeaders = []string{
	"If-Match", "If-None-Match", "Idempotency-Key", DeadlineHeader, "X-Content-Hash", "Content-Digest", "Content-Range", "X-Metadata",
}

// CheckWriteHeaders refuses the writeHeaders that are not in supported.
func CheckWriteHeaders(ctx *httpserver.Exchange, supported ...string) (err error) {
	for _, name := range writeHeaders {
		if err == nil && !slices.Contains(supported, name) {
			err = RefuseHeader(ctx, name)
		}
	}
	return err
}

// RefuseHeader fails if the request has the header.
func RefuseHeader(ctx *httpserver.Exchange, name string) error {
	if values := ctx.Request.Header.PeekAll(name); len(values) > 0 {
		return apierror.Invalidf("header_unsupported", "the request has the header %s, which this route cannot apply", name)
	}
	return nil
}

// RefuseOptions fails if the request has a parameter, a fragment or one of writeHeaders.
func RefuseOptions(ctx *httpserver.Exchange) error {
	query, err := ParseQuery(ctx)
	return cmp.Or(err, CheckParameters(query), CheckWriteHeaders(ctx))
}

// RefuseBody fails unless the body is empty. alternative names the request that takes one.
func RefuseBody(ctx *httpserver.Exchange, alternative string) error {
	if _, err := ReadBody(ctx, 0); err != nil {
		return apierror.Invalidf("body_invalid", "the %s request has a body; expected none, or %s", ctx.Method(), alternative)
	}
	return nil
}
