package httpio

import (
	"bytes"
	"errors"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

// GetBearerToken returns the token of the Authorization header, or nil.
func GetBearerToken(exchange *httpserver.Exchange) []byte {
	scheme, token, _ := bytes.Cut(exchange.GetField("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return nil
	}
	return bytes.TrimLeft(token, " ")
}

// DecodeKey percent-decodes the part of the request's path that is a key, exactly once.
func DecodeKey(encoded []byte) ([]byte, error) {
	if bytes.IndexByte(encoded, '%') < 0 {
		return encoded, nil
	}
	key, err := url.PathUnescape(string(encoded))
	if err != nil {
		return nil, apierror.Invalidf("key_invalid", "key %.200q is not percent-encoded: %v", encoded, err)
	}
	return []byte(key), nil
}

// DecodeFields decodes a JSON request body, and refuses a field that destination does not declare.
func DecodeFields(content []byte, destination any) error {
	return json.Unmarshal(content, destination, jsonv1.DefaultOptionsV1(), json.RejectUnknownMembers(true))
}

// ParsePositive returns an integer parameter, or fallback if it is absent.
func ParsePositive(query url.Values, name string, fallback int64) (int64, error) {
	if !query.Has(name) {
		return fallback, nil
	}
	value, err := strconv.ParseInt(query.Get(name), 10, 64)
	if err != nil || value < 1 {
		return 0, apierror.Invalidf(name+"_invalid", "%s is %.100q; expected an integer of 1 or more", name, query.Get(name))
	}
	return value, nil
}

// ParseListQuery reads the parameters of a list. An empty parameter counts as absent.
func ParseListQuery(query url.Values) (readpath.ListQuery, error) {
	if query.Get("limit") == "" {
		query.Del("limit")
	}
	limit, err := ParsePositive(query, "limit", limits.MaxListLimit)
	return readpath.ListQuery{
		Prefix: []byte(query.Get("prefix")), StartAfter: []byte(query.Get("start_after")), Cursor: []byte(query.Get("cursor")), Limit: int(limit),
	}, err
}

// ParseAsOf returns the parameter as_of in Unix milliseconds, or 0 if it is absent.
func ParseAsOf(query url.Values) (asOfMs int64, err error) {
	if !query.Has("as_of") {
		return 0, nil
	}
	asOfMs, ok := attribute.ParseUnixMs(query.Get("as_of"))
	if !ok {
		return 0, apierror.Invalidf("as_of_invalid", "as_of is %.100q; expected Unix seconds, such as 1800000000 or 1800000000.25", query.Get("as_of"))
	}
	return max(asOfMs, 1), nil
}

// ParseCacheTTL takes the text of cache_ttl, which may be empty.
func ParseCacheTTL(text string) (time.Duration, error) {
	seconds, err := strconv.ParseUint(text, 10, 32) // A larger number yields the maximum.
	if text != "" && errors.Is(err, strconv.ErrSyntax) {
		return 0, apierror.Invalidf("cache_ttl_invalid", "cache_ttl is %.100q; expected a whole number of seconds", text)
	}
	return time.Duration(seconds) * time.Second, nil
}
