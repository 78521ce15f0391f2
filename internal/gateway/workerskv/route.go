package workerskv

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

type resource int

const (
	resourceUnknown resource = iota
	resourceNamespaces
	resourceNamespace
	resourceValue
	resourceMetadata
	resourceKeys
	resourceBulk
	resourceBulkDelete
	resourceBulkGet
)

var optionHeaders = []string{"If-Match", "If-None-Match", "Idempotency-Key"}

var resourceInputs = [...]httpio.Route{
	resourceNamespaces: {
		{
			Method: http.MethodGet, Parameters: []string{"page", "per_page", "order", "direction"},
			Choices: map[string][]string{"order": {"id", "title"}, "direction": {"asc", "desc"}},
		},
		{Method: http.MethodPost, HasBody: true},
	},
	resourceNamespace: {{Method: http.MethodGet}, {Method: http.MethodPut, HasBody: true}, {Method: http.MethodDelete}},
	resourceValue: httpio.Route{
		{Method: http.MethodGet},
		{Method: http.MethodPut, Parameters: []string{"expiration", "expiration_ttl"}, Headers: optionHeaders, HasBody: true},
		{Method: http.MethodDelete, Headers: optionHeaders},
	}.AcceptScopedTokens(),
	resourceMetadata:   httpio.Route{{Method: http.MethodGet}}.AcceptScopedTokens(),
	resourceKeys:       httpio.Route{{Method: http.MethodGet, Parameters: []string{"prefix", "limit", "cursor", "start_after"}}}.AcceptScopedTokens(),
	resourceBulk:       httpio.Route{{Method: http.MethodPut, HasBody: true}, {Method: http.MethodDelete, HasBody: true}}.AcceptScopedTokens(),
	resourceBulkDelete: httpio.Route{{Method: http.MethodPost, HasBody: true}}.AcceptScopedTokens(),
	resourceBulkGet:    httpio.Route{{Method: http.MethodPost, HasBody: true}}.AcceptScopedTokens(),
}

// numberParameters have a floating-point type in the SDKs, some of which write 10 as 10.0.
var numberParameters = []string{"expiration", "expiration_ttl", "limit", "page", "per_page"}

// roundNumbers rounds up, as a bulk put does with an expiry. It leaves an invalid number for its handler to refuse.
func roundNumbers(query url.Values) {
	for name, values := range query {
		if !slices.Contains(numberParameters, name) || !json.Valid([]byte(values[0])) {
			continue
		}
		if number, err := strconv.ParseFloat(values[0], 64); err == nil && number >= 1 && number < math.MaxInt64 {
			values[0] = strconv.FormatInt(int64(math.Ceil(number)), 10)
		}
	}
}

type route struct {
	resource   resource
	namespace  []byte
	encodedKey []byte
}

func (r route) isKeyRoute() bool { return r.resource >= resourceValue }

// parseRoute matches exactly. URL parsers turn a request for the key ".." into one for the namespace's
// path with a trailing slash, so a lenient match would let a key's deletion delete the namespace.
func parseRoute(path []byte) (route, error) {
	rest, hasAccount := bytes.CutPrefix(path, []byte(PathPrefix+"accounts/"))
	_, rest, _ = bytes.Cut(rest, []byte("/"))
	rest, hasNamespaces := bytes.CutPrefix(rest, []byte("storage/kv/namespaces"))
	var parsed route
	if hasAccount && hasNamespaces {
		parsed = matchNamespacePath(rest)
	}
	if parsed.resource == resourceUnknown {
		return route{}, apierror.Invalidf("path_unknown", `path %.200q is not part of the Workers KV API; note that URL parsers rewrite the keys "." and ".."`, path)
	}
	return parsed, nil
}

func matchNamespacePath(path []byte) route {
	if len(path) == 0 {
		return route{resource: resourceNamespaces}
	}
	namespace, rest, hasRest := bytes.Cut(path[1:], []byte("/"))
	if path[0] != '/' || len(namespace) == 0 {
		return route{}
	}
	if !hasRest {
		return route{resourceNamespace, namespace, nil}
	}
	if key, ok := bytes.CutPrefix(rest, []byte("values/")); ok {
		return route{resourceValue, namespace, key}
	}
	if key, ok := bytes.CutPrefix(rest, []byte("metadata/")); ok {
		return route{resourceMetadata, namespace, key}
	}
	switch string(rest) {
	case "keys":
		return route{resourceKeys, namespace, nil}
	case "bulk":
		return route{resourceBulk, namespace, nil}
	case "bulk/delete":
		return route{resourceBulkDelete, namespace, nil}
	case "bulk/get":
		return route{resourceBulkGet, namespace, nil}
	}
	return route{}
}
