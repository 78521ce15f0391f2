package httpapi

import (
	"bytes"
	"cmp"
	"mime"
	"net/http"
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

// serveWriteWithoutValue serves a copy (POST) or the update of an expiry (PATCH).
func serveWriteWithoutValue(exchange *httpserver.Exchange, operation *gateway.Operation, key []byte, query url.Values) error {
	writer, err := operation.OpenWriter(inflight.ActionWrite)
	if err != nil {
		return err
	}
	attributes, attributesErr := parseAttributes(&exchange.RequestHeader, query)
	options, err := parseWriteOptions(&exchange.RequestHeader)
	if err := cmp.Or(attributesErr, err); err != nil {
		return err
	}
	var result *wire.WriteResult
	if exchange.IsPost() {
		var source writepath.CopySource
		if source, err = parseCopySource(query); err != nil {
			return err
		}
		source.IgnoresRequestType = IsFormType(attributes.ContentType) && mayAddFormType(exchange)
		result, err = writer.Copy(key, source, attributes, options)
	} else {
		if err := checkRenewalType(attributes.ContentType); err != nil {
			return err
		}
		result, err = writer.UpdateExpiry(key, attributes, options)
	}
	if err != nil {
		return err
	}
	// The stored result of a repeated request has no hash or size.
	content := map[string]any{"version": strconv.FormatUint(result.Version, 10), "expires_at": nil}
	if result.ExpiresAtMs != 0 {
		content["expires_at"] = limits.ConvertExpiry(result.ExpiresAtMs)
	}
	exchange.AddField("ETag", appendETag(nil, result.Version))
	return httpio.WriteJSON(exchange, http.StatusOK, content)
}

// checkPost takes the result of its route, which declares a copy. It explains the usual mistake of sending a value with POST.
func checkPost(exchange *httpserver.Exchange, query url.Values, routeErr error) error {
	if query == nil {
		query, _ = url.ParseQuery(string(exchange.Target.Query))
	}
	switch {
	case query.Has("increment"):
		return cmp.Or(routeErr, checkIncrementInput(exchange, query))
	case query.Has("from_key") || query.Has("from_hash"):
		return routeErr
	}
	exchange.SetField("Allow", "GET, HEAD, PUT, POST, PATCH, DELETE")
	return apierror.Errorf(apierror.KindMethodUnsupported, "method_not_allowed", "POST needs increment, from_key or from_hash; send a value with PUT")
}

// IsFormType reports whether contentType is the one that HTTP libraries add to a POST by themselves.
func IsFormType(contentType string) bool {
	mediaType, _, _ := mime.ParseMediaType(contentType)
	return mediaType == "application/x-www-form-urlencoded"
}

// mayAddFormType reports whether the sender may have added a form's type for the empty body, as curl -d does.
// The client libraries add none, and always send a deadline.
func mayAddFormType(exchange *httpserver.Exchange) bool {
	header := &exchange.RequestHeader
	return len(header.GetField(httpio.DeadlineHeader)) == 0 || bytes.HasPrefix(header.GetField("User-Agent"), []byte("curl/"))
}

// checkRenewalType accepts only the types that HTTP libraries add for an empty body.
func checkRenewalType(contentType string) error {
	const fetchDefaultType = "text/plain;charset=UTF-8"
	mediaType, _, _ := mime.ParseMediaType(contentType)
	if contentType == "" || IsFormType(contentType) || mediaType == httpio.JSONContentType || contentType == fetchDefaultType {
		return nil
	}
	return apierror.Invalidf("header_unsupported", "Content-Type is %.100q, but a renewal changes only the expiry", contentType)
}

func parseCopySource(query url.Values) (source writepath.CopySource, err error) {
	if query.Has("from_key") == query.Has("from_hash") {
		return source, apierror.Invalidf("query_invalid", "POST needs exactly one of from_key and from_hash; use PUT to store a value")
	}
	if query.Has("from_key") {
		source.Key = []byte(query.Get("from_key"))
		source.AsOfMs, err = httpio.ParseAsOf(query)
		return source, cmp.Or(limits.ValidateKey(source.Key), err)
	}
	if query.Has("as_of") {
		return source, apierror.Invalidf("query_invalid", "as_of selects a version of from_key, and does not apply to from_hash")
	}
	if source.Hash, err = body.ParseHash(query.Get("from_hash")); err != nil {
		return source, apierror.Invalidf("from_hash_invalid", "from_hash is %.100q; expected 64 hexadecimal digits", query.Get("from_hash"))
	}
	return source, nil
}
