package httpapi

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

// startGet suspends the exchange, unless it returns an error or the get keeps its task.
func startGet(exchange *httpserver.Exchange, tenant *tenantRequest, key []byte, query url.Values) (err error) {
	request := readpath.GetRequest{Key: key, OmitsValue: exchange.IsHead()}
	get := httpio.Get{Respond: respondToGet, IsDeadlineRequested: tenant.isDeadlineRequested, ConfirmationEnd: tenant.confirmationEnd}
	if request.IfMatch, request.IfNoneMatch, err = httpio.ParseTagHeaders(&exchange.RequestHeader); err != nil {
		return err
	}
	if request.IfMatch.IsPresent {
		get.IfMatchText = string(exchange.GetField("If-Match"))
	}
	if text := exchange.GetField(attribute.CachedHashHeader); len(text) > 0 {
		if decoded, err := hex.AppendDecode(request.CachedHash[:0], text); err != nil || len(decoded) != body.HashSize {
			return apierror.Invalidf("hash_invalid", "%s is %.100q; expected 64 hexadecimal digits", attribute.CachedHashHeader, text)
		}
	}
	if get.RangeText = string(exchange.GetField("Range")); get.RangeText != "" {
		request.Range, request.IfRange = parseRange(get.RangeText), parseIfRange(exchange.GetField("If-Range"))
	}
	if exchange.IsBatched() {
		request.MaxValueSize = batch.MaxValueBytes
	}
	if query.Has("cache_ttl") {
		if _, err := httpio.ParseCacheTTL(query.Get("cache_ttl")); err != nil {
			return err
		}
	}
	if !query.Has("wait") && !query.Has("as_of") {
		return httpio.SuspendGet(exchange, &request, &get)
	}
	request.AsOfMs, err = httpio.ParseAsOf(query)
	switch err = cmp.Or(tenant.operation.FinishAdmission(), err); {
	case err != nil:
		return err
	case request.AsOfMs == 0:
		return tenant.waitForKey(exchange, query, request, get)
	case query.Has("wait"):
		return apierror.Invalidf("query_invalid", "the request has as_of and wait, but the past does not change; expected only one of them")
	}
	get.Operation = tenant.operation
	return setGetResponse(exchange, &get, tenant.operation.Reader.GetAndWait(request))
}

func respondToGet(exchange *httpserver.Exchange, get *httpio.Get, result readpath.GetResult) {
	request := tenantRequest{operation: get.Operation, kind: inflight.KindRead, isDeadlineRequested: get.IsDeadlineRequested}
	if !get.ConfirmationEnd.IsZero() && (result.Err == nil || errors.Is(result.Err, apierror.ErrNotFound)) {
		setCacheLimits(exchange, get, result)
	}
	request.finishResponse(exchange, setGetResponse(exchange, get, result))
}

// addTenantField tells a client with a cache whose key this is. A token that may only write learns that from a refusal.
func addTenantField(exchange *httpserver.Exchange, tenantID uint64) {
	var encoded [8]byte
	var scratch [16]byte
	binary.BigEndian.PutUint64(encoded[:], tenantID)
	exchange.AddField(attribute.TenantHeader, hex.AppendEncode(scratch[:0], encoded[:]))
}

// setCacheLimits tells a client with a cache how long it may use the token and the head.
func setCacheLimits(exchange *httpserver.Exchange, get *httpio.Get, result readpath.GetResult) {
	var scratch [20]byte
	remainingMs := max(time.Until(get.ConfirmationEnd).Milliseconds(), 0)
	exchange.AddField(attribute.ConfirmationHeader, strconv.AppendInt(scratch[:0], remainingMs, 10))
	if result.Head.GetExpiresAtMs() != 0 {
		exchange.AddField(attribute.LifetimeHeader, strconv.AppendInt(scratch[:0], result.LifetimeMs, 10))
	}
}

func setGetResponse(exchange *httpserver.Exchange, get *httpio.Get, result readpath.GetResult) error {
	if result.Err != nil {
		return result.Err
	}
	head := result.Head
	switch result.Outcome {
	case readpath.OutcomeWholeValue:
		exchange.SetValue(result.Value)
	case readpath.OutcomeRange:
		exchange.SetStatus(http.StatusPartialContent)
		exchange.SetField("Content-Range", fmt.Sprintf("bytes %d-%d/%d", result.Range.Start, result.Range.End-1, head.Size))
		exchange.SetValue(result.Value)
	case readpath.OutcomeHeadOnly:
		exchange.SetOmittedSize(int(head.Size))
	case readpath.OutcomeNotModified:
		exchange.SetStatus(http.StatusNotModified)
	case readpath.OutcomeConditionFailed:
		return apierror.Errorf(apierror.KindConditionFailed, "precondition_failed",
			"If-Match is %.100s, but the version is %d", get.IfMatchText, head.Version)
	case readpath.OutcomeEmptyRange:
		exchange.SetField("Content-Range", fmt.Sprintf("bytes */%d", head.Size))
		return apierror.Errorf(apierror.KindRangeEmpty, "range_invalid",
			"Range %.100q selects no bytes of a value of %d bytes", get.RangeText, head.Size)
	case readpath.OutcomeValueTooLarge:
		get.Operation.PrepayRepetition()
		return errValueNotBatched
	}
	setHeadHeaders(exchange, head)
	return nil
}

func setHeadHeaders(exchange *httpserver.Exchange, head *wire.Head) {
	var scratch [2 * len(body.Hash{})]byte
	exchange.AddField("ETag", appendETag(scratch[:0], head.Version))
	exchange.AddField("X-Content-Hash", httpio.AppendHash(scratch[:0], (*body.Hash)(head.Hash)))
	// A proxy that compresses drops or replaces Content-Length.
	exchange.AddField("X-Content-Size", strconv.AppendUint(scratch[:0], uint64(head.Size), 10))
	exchange.AddField("Accept-Ranges", []byte("bytes"))
	exchange.SetContentType(cmp.Or(head.ContentType, "application/octet-stream"))
	if len(head.Metadata) > 0 {
		exchange.AddField("X-Metadata", httpio.AppendASCIIJSON(scratch[:0], head.Metadata))
	}
	if head.ExpiresAtMs != 0 {
		exchange.AddField("X-Expires-At", strconv.AppendInt(scratch[:0], limits.ConvertExpiry(head.ExpiresAtMs), 10))
	}
}

func appendETag(destination []byte, version uint64) []byte {
	return append(strconv.AppendUint(append(destination, '"'), version, 10), '"')
}
