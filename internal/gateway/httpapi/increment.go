package httpapi

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// checkIncrementInput refuses what only a copy, which shares the method, applies.
func checkIncrementInput(exchange *httpserver.Exchange, query url.Values) error {
	if query.Has("from_key") || query.Has("from_hash") || query.Has("as_of") || query.Has("expires_at") {
		return apierror.Invalidf("query_invalid", "an increment takes none of from_key, from_hash, as_of and expires_at")
	}
	return cmp.Or(httpio.RefuseHeader(exchange, "If-Match"), httpio.RefuseHeader(exchange, "If-None-Match"), httpio.RefuseHeader(exchange, "X-Metadata"))
}

func serveIncrement(exchange *httpserver.Exchange, operation *gateway.Operation, key []byte, query url.Values) error {
	writer, err := operation.OpenWriter(inflight.ActionWrite)
	if err != nil {
		return err
	}
	// An unescaped + arrives as a space.
	delta, err := strconv.ParseInt(strings.TrimPrefix(query.Get("increment"), " "), 10, 64)
	if err != nil {
		return apierror.Invalidf("increment_invalid", "increment is %.100q; expected a decimal 64-bit integer", query.Get("increment"))
	}
	ttl, ttlErr := httpio.ParsePositive(query, "ttl", 0)
	options, optionsErr := parseWriteOptions(&exchange.RequestHeader)
	if err := cmp.Or(ttlErr, optionsErr); err != nil {
		return err
	}
	result, err := writer.Increment(key, delta, ttl, options)
	if err != nil {
		return err
	}
	content := strconv.AppendInt(append(make([]byte, 0, 64), `{"value":`...), result.Value, 10)
	content = strconv.AppendUint(append(content, `,"version":"`...), result.Version, 10)
	var scratch [24]byte
	exchange.AddField("ETag", appendETag(scratch[:0], result.Version))
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(append(content, `"}`...))
	return nil
}
