package httpio

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// DeadlineHeader carries the deadline of a native write.
const DeadlineHeader = "X-Write-Deadline"

// singleValuedHeaders are not lists, so a second line would be ignored.
var singleValuedHeaders = []string{"Idempotency-Key", DeadlineHeader, "X-Content-Hash", "X-Metadata"}

// CheckWriteHeaders refuses an encoded body, and the httpserver.WriteFields that are not in supported or are ambiguous.
func CheckWriteHeaders(ctx *httpserver.Exchange, supported ...string) error {
	for _, name := range httpserver.WriteFields {
		switch values := ctx.Request.Header.PeekAll(name); {
		case len(values) == 0:
		case !slices.Contains(supported, name):
			return RefuseHeader(ctx, name)
		case slices.Contains(singleValuedHeaders, name) && len(slices.CompactFunc(values, bytes.Equal)) > 1:
			return apierror.Invalidf("header_unsupported", "the header %s has different values; expected one", name)
		}
	}
	for _, encoding := range ctx.Request.Header.PeekAll("Content-Encoding") {
		if len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
			return apierror.Invalidf("header_unsupported", "Content-Encoding is %.100q, which is neither decoded nor stored; omit it to store the bytes as they are", encoding)
		}
	}
	return ctx.CheckTrailerAnnouncement()
}

// CheckTrailer is for a write that ignores its body. It reads a chunked one, at whose end a condition may follow.
func CheckTrailer(ctx *httpserver.Exchange) error {
	const maxIgnoredBodyBytes = 8 << 10
	if ctx.Request.Header.ContentLength() != httpserver.ChunkedLength {
		return nil
	}
	_, err := ReadBody(ctx, maxIgnoredBodyBytes)
	return err
}

// RefuseHeader fails if the request has the header.
func RefuseHeader(ctx *httpserver.Exchange, name string) error {
	if values := ctx.Request.Header.PeekAll(name); len(values) > 0 {
		return apierror.Invalidf("header_unsupported", "the request has the header %s, which this route cannot apply", name)
	}
	return nil
}

// RefuseOptions fails if the request has a parameter, a fragment or one of httpserver.WriteFields.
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
