package httpapi

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/batch"
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/wire"
)

func serveGet(ctx *httpserver.Exchange, operation *gateway.Operation, key []byte) error {
	headers := &ctx.Request.Header
	ifMatch, ifNoneMatch, err := httpio.ParseTagHeaders(headers)
	if err != nil {
		return err
	}
	var selected body.Range
	var isRange, exceedsFrame bool
	head, value, err := operation.Get(key, func(head *wire.Head) (body.Range, bool) {
		needsValue := ctx.IsGet() && !ifNoneMatch.Contains(head.Version) && (!ifMatch.IsPresent || ifMatch.Contains(head.Version))
		selected, isRange = selectRange(headers, head)
		isRange = isRange && needsValue
		exceedsFrame = needsValue && ctx.IsBatched() && head.Size > batch.MaxValueBytes
		return selected, needsValue && !exceedsFrame && (!isRange || selected.Len() > 0)
	})
	if err != nil {
		return err
	}
	if exceedsFrame {
		operation.PrepayRepetition()
		return errValueNotBatched
	}
	if ifMatch.IsPresent && !ifMatch.Contains(head.Version) {
		return apierror.Errorf(http.StatusPreconditionFailed, "precondition_failed", "If-Match is %.100s, but the version is %d", headers.Peek("If-Match"), head.Version)
	}
	if isRange {
		if err := setRangeHeaders(ctx, selected, int(head.Size)); err != nil {
			return err
		}
	}
	setHeadHeaders(&ctx.Response.Header, head)
	switch {
	case ifNoneMatch.Contains(head.Version):
		ctx.SetStatusCode(http.StatusNotModified)
	case ctx.IsHead():
		ctx.Response.Header.SetContentLength(int(head.Size))
	default:
		ctx.SetValue(value)
	}
	return nil
}

func setHeadHeaders(headers *fasthttp.ResponseHeader, head *wire.Head) {
	var scratch [2 * len(body.Hash{})]byte
	headers.SetCanonical([]byte("ETag"), appendETag(scratch[:0], head.Version))
	headers.SetCanonical([]byte("X-Content-Hash"), hex.AppendEncode(scratch[:0], head.Hash))
	// A proxy that compresses drops or replaces Content-Length.
	headers.SetCanonical([]byte("X-Content-Size"), strconv.AppendUint(scratch[:0], uint64(head.Size), 10))
	headers.SetCanonical([]byte("Accept-Ranges"), []byte("bytes"))
	headers.SetContentType(cmp.Or(head.ContentType, "application/octet-stream"))
	if len(head.Metadata) > 0 {
		headers.SetCanonical([]byte("X-Metadata"), httpio.AppendASCIIJSON(nil, head.Metadata))
	}
	if head.ExpiresAtMs != 0 {
		headers.SetCanonical([]byte("X-Expires-At"), strconv.AppendInt(scratch[:0], gateway.ConvertExpiry(head.ExpiresAtMs), 10))
	}
}

func appendETag(destination []byte, version uint64) []byte {
	return append(strconv.AppendUint(append(destination, '"'), version, 10), '"')
}

func matchesIfRange(headers *fasthttp.RequestHeader, version uint64) bool {
	ifRange := headers.Peek("If-Range")
	return len(ifRange) == 0 || bytes.Equal(ifRange, appendETag(nil, version))
}

// selectRange returns a single byte range, which is empty if the header is invalid. As HTTP permits, several ranges
// or another unit get the whole value.
func selectRange(headers *fasthttp.RequestHeader, head *wire.Head) (selected body.Range, isRange bool) {
	header, size := headers.Peek("Range"), int(head.Size)
	if !bytes.HasPrefix(header, []byte("bytes=")) || bytes.ContainsRune(header, ',') || !matchesIfRange(headers, head.Version) {
		return body.Range{End: size}, false
	}
	first, last, err := fasthttp.ParseByteRange(header, size)
	if err != nil || first > last {
		return body.Range{}, true
	}
	return body.Range{Start: first, End: last + 1}, true
}

func setRangeHeaders(ctx *httpserver.Exchange, selected body.Range, size int) error {
	if selected.Len() == 0 {
		ctx.Response.Header.Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		return apierror.Errorf(http.StatusRequestedRangeNotSatisfiable, "range_invalid",
			"Range %.100q selects no bytes of a value of %d bytes", ctx.Request.Header.Peek("Range"), size)
	}
	ctx.SetStatusCode(http.StatusPartialContent)
	ctx.Response.Header.SetContentRange(selected.Start, selected.End-1, size)
	return nil
}
