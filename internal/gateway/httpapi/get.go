package httpapi

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// pendingGet is a get or a head request that waits for its lookup. It has what the response needs of the request's header.
type pendingGet struct {
	tenantRequest
	ifMatch, ifNoneMatch httpio.TagList
	// Each is empty if the header is absent.
	ifMatchText, rangeText, ifRange string
}

var pendingGetPool = sync.Pool{New: func() any { return new(pendingGet) }}

// startGet suspends the exchange, unless it returns an error.
func startGet(ctx *httpserver.Exchange, request *tenantRequest, key []byte) error {
	headers := &ctx.Request.Header
	ifMatch, ifNoneMatch, err := httpio.ParseTagHeaders(headers)
	if err != nil {
		return err
	}
	if err := request.operation.PrepareGet(key); err != nil {
		return err
	}
	get := pendingGetPool.Get().(*pendingGet)
	*get = pendingGet{tenantRequest: *request, ifMatch: ifMatch, ifNoneMatch: ifNoneMatch, rangeText: string(headers.Peek("Range"))}
	if ifMatch.IsPresent {
		get.ifMatchText = string(headers.Peek("If-Match"))
	}
	if get.rangeText != "" {
		get.ifRange = string(headers.Peek("If-Range"))
	}
	ctx.Suspend(get)
	return nil
}

// StartWait implements httpserver.Continuation.
func (g *pendingGet) StartWait(resume func(*eventloop.Task)) { g.operation.StartLookup(resume) }

// FinishRequest implements httpserver.Continuation.
func (g *pendingGet) FinishRequest(ctx *httpserver.Exchange) {
	g.finishResponse(ctx, g.setResponse(ctx))
	pendingGetPool.Put(g)
}

func (g *pendingGet) setResponse(ctx *httpserver.Exchange) error {
	var selected body.Range
	var isRange, exceedsFrame bool
	head, value, err := g.operation.FinishGet(ctx.Task, func(head *wire.Head) (body.Range, bool) {
		needsValue := !ctx.IsHead() && !g.ifNoneMatch.Contains(head.Version) && (!g.ifMatch.IsPresent || g.ifMatch.Contains(head.Version))
		selected, isRange = g.selectRange(head)
		isRange = isRange && needsValue
		exceedsFrame = needsValue && ctx.IsBatched() && head.Size > batch.MaxValueBytes
		return selected, needsValue && !exceedsFrame && (!isRange || selected.Len() > 0)
	})
	if err != nil {
		return err
	}
	if exceedsFrame {
		g.operation.PrepayRepetition()
		return errValueNotBatched
	}
	if g.ifMatch.IsPresent && !g.ifMatch.Contains(head.Version) {
		return apierror.Errorf(http.StatusPreconditionFailed, "precondition_failed", "If-Match is %.100s, but the version is %d", g.ifMatchText, head.Version)
	}
	if isRange {
		if err := g.setRangeHeaders(ctx, selected, int(head.Size)); err != nil {
			return err
		}
	}
	setHeadHeaders(ctx, head)
	switch {
	case g.ifNoneMatch.Contains(head.Version):
		ctx.SetStatusCode(http.StatusNotModified)
	case ctx.IsHead():
		ctx.Response.Header.SetContentLength(int(head.Size))
	default:
		ctx.SetValue(value)
	}
	return nil
}

func setHeadHeaders(ctx *httpserver.Exchange, head *wire.Head) {
	headers := &ctx.Response.Header
	var scratch [2 * len(body.Hash{})]byte
	ctx.AddField("ETag", appendETag(scratch[:0], head.Version))
	ctx.AddField("X-Content-Hash", hex.AppendEncode(scratch[:0], head.Hash))
	// A proxy that compresses drops or replaces Content-Length.
	ctx.AddField("X-Content-Size", strconv.AppendUint(scratch[:0], uint64(head.Size), 10))
	ctx.AddField("Accept-Ranges", []byte("bytes"))
	headers.SetContentType(cmp.Or(head.ContentType, "application/octet-stream"))
	if len(head.Metadata) > 0 {
		headers.SetCanonical([]byte("X-Metadata"), httpio.AppendASCIIJSON(nil, head.Metadata))
	}
	if head.ExpiresAtMs != 0 {
		ctx.AddField("X-Expires-At", strconv.AppendInt(scratch[:0], gateway.ConvertExpiry(head.ExpiresAtMs), 10))
	}
}

func appendETag(destination []byte, version uint64) []byte {
	return append(strconv.AppendUint(append(destination, '"'), version, 10), '"')
}

// selectRange returns a single byte range, which is empty if the header is invalid. As HTTP permits, several ranges
// or another unit get the whole value.
func (g *pendingGet) selectRange(head *wire.Head) (selected body.Range, isRange bool) {
	size := int(head.Size)
	if !strings.HasPrefix(g.rangeText, "bytes=") || strings.Contains(g.rangeText, ",") || g.ifRange != "" && g.ifRange != string(appendETag(nil, head.Version)) {
		return body.Range{End: size}, false
	}
	first, last, err := fasthttp.ParseByteRange(clampRange(g.rangeText), size)
	if err != nil || first > last {
		return body.Range{}, true
	}
	return body.Range{Start: first, End: last + 1}, true
}

func (g *pendingGet) setRangeHeaders(ctx *httpserver.Exchange, selected body.Range, size int) error {
	if selected.Len() == 0 {
		ctx.Response.Header.Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		return apierror.Errorf(http.StatusRequestedRangeNotSatisfiable, "range_invalid",
			"Range %.100q selects no bytes of a value of %d bytes", g.rangeText, size)
	}
	ctx.SetStatusCode(http.StatusPartialContent)
	ctx.Response.Header.SetContentRange(selected.Start, selected.End-1, size)
	return nil
}
