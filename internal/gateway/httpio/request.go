package httpio

import (
	"bytes"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// GetBearerToken returns the token of the Authorization header, or nil.
func GetBearerToken(ctx *httpserver.Exchange) []byte {
	scheme, token, _ := bytes.Cut(ctx.Request.Header.Peek(fasthttp.HeaderAuthorization), []byte(" "))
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

// ParseQuery returns the request's parameters, or nil if it has none.
func ParseQuery(ctx *httpserver.Exchange) (query url.Values, err error) {
	// The parser has cut the target at the #, so the rest would name another key or a shorter prefix.
	if ctx.Target.HasFragment {
		return nil, apierror.Invalidf("key_invalid", "the request target %.200q contains #; write it as %%23", ctx.RequestURI())
	}
	if raw := ctx.Target.Query; len(raw) > 0 {
		if query, err = url.ParseQuery(string(raw)); err != nil {
			err = apierror.Invalidf("query_invalid", "query %.200q cannot be decoded: %v", raw, err)
		}
	}
	return query, err
}

// CheckParameters refuses a parameter that is repeated or not in names. Ignoring it could drop a misspelled
// expiry, or use another key if it is the rest of a key with an unescaped ? or &.
func CheckParameters(query url.Values, names ...string) error {
	for name, values := range query {
		if len(values) > 1 || !slices.Contains(names, name) {
			return apierror.Invalidf("query_invalid", "query parameter %.100q is unknown or repeated; expected any of: %s. In a key, write ? as %%3F and & as %%26", name, strings.Join(names, ", "))
		}
	}
	return nil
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
func ParseListQuery(query url.Values) (gateway.ListQuery, error) {
	if query.Get("limit") == "" {
		query.Del("limit")
	}
	limit, err := ParsePositive(query, "limit", gateway.MaxListLimit)
	return gateway.ListQuery{
		Prefix: []byte(query.Get("prefix")), StartAfter: []byte(query.Get("start_after")), Cursor: []byte(query.Get("cursor")), Limit: int(limit),
	}, err
}
