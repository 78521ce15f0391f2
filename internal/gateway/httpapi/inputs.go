package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

var (
	conditionHeaders = []string{"If-Match", "If-None-Match"}
	retryHeaders     = []string{"Idempotency-Key", httpio.DeadlineHeader}
	optionHeaders    = slices.Concat(conditionHeaders, retryHeaders)
	copyHeaders      = slices.Concat(optionHeaders, []string{"X-Metadata"})
	putHeaders       = slices.Concat(copyHeaders, digestHeaders, []string{"X-Content-Hash"})

	keyPathRoute  = buildKeyRoute()
	keyQueryRoute = buildKeyRoute("key")
	listRoute     = httpio.Route{
		{
			Method: http.MethodGet, Parameters: []string{"prefix", "start_after", "start", "end", "limit", "cursor", "delimiter", "reverse", "values", "as_of"},
			Choices: map[string][]string{"reverse": httpio.Booleans, "values": httpio.Booleans},
		},
		// The versions in the body give the effect of an idempotency key and a deadline.
		{Method: http.MethodPost, Headers: retryHeaders, HasBody: true},
		{
			Method: http.MethodDelete, Parameters: []string{"prefix", "all", "limit", "cursor"},
			Choices: map[string][]string{"all": httpio.Booleans},
		},
	}.AcceptScopedTokens()
	changesRoute = httpio.Route{{Method: http.MethodGet, Parameters: []string{"prefix", "cursor", "limit", "wait"}}}.AcceptScopedTokens()
	batchRoute   = httpio.Route{{Method: http.MethodPost, HasBody: true}}.AcceptScopedTokens()
	streamRoute  = plainGetRoute.AcceptScopedTokens()
	// A token is not stored, so a repetition has no effect.
	tokensRoute = httpio.Route{{Method: http.MethodPost, Headers: retryHeaders, HasBody: true}}.AcceptScopedTokens()
	atomicRoute = httpio.Route{{Method: http.MethodPost, Headers: retryHeaders, HasBody: true}}.AcceptScopedTokens()
	usageRoute  = httpio.Route{{Method: http.MethodGet, Parameters: []string{"requests"}, Choices: map[string][]string{"requests": httpio.Booleans}}}
	// plainGetRoute is the route of a read that takes no input.
	plainGetRoute = httpio.Route{{Method: http.MethodGet}}
	locateRoute   = httpio.Route{{
		Method: http.MethodGet, Parameters: []string{"tenant", "key", "first"},
		Choices: map[string][]string{"first": httpio.Booleans},
	}}
	metricsRoute = buildDiagnosticsRoute("node", "name[]")
	profileRoute = buildDiagnosticsRoute("node", "seconds", "debug", "gc")
)

func buildKeyRoute(keyParameters ...string) httpio.Route {
	withExpiry := slices.Concat(keyParameters, []string{"ttl", "expires_at"})
	// Only an edge process has a use for cache_ttl. A gateway's answer is within any bound.
	withWait := slices.Concat(keyParameters, []string{"wait", "cache_ttl", "as_of"})
	return httpio.Route{
		{Method: http.MethodGet, Parameters: withWait, Headers: conditionHeaders},
		{Method: http.MethodHead, Parameters: withWait, Headers: conditionHeaders},
		{Method: http.MethodPut, Parameters: withExpiry, Headers: putHeaders, HasBody: true},
		{Method: http.MethodPost, Parameters: slices.Concat(withExpiry, []string{"from_key", "from_hash", "as_of", "increment"}), Headers: copyHeaders},
		{Method: http.MethodPatch, Parameters: withExpiry, Headers: optionHeaders},
		{Method: http.MethodDelete, Parameters: keyParameters, Headers: optionHeaders},
	}.AcceptScopedTokens()
}

func buildDiagnosticsRoute(parameters ...string) httpio.Route {
	return httpio.Route{{Method: http.MethodGet, Parameters: parameters}, {Method: http.MethodHead, Parameters: parameters}}
}

func getTenantRoute(path []byte) httpio.Route {
	switch string(path) {
	case listPath:
		return listRoute
	case changesPath:
		return changesRoute
	case tokensPath:
		return tokensRoute
	case atomicjson.Path:
		return atomicRoute
	case versionsPath:
		return versionsRoute
	case usagePath:
		return usageRoute
	case keyQueryPath:
		return keyQueryRoute
	}
	return keyPathRoute
}

// getForwardedInput is for an admin request that the root leader answers, which checks its path, method and fields.
func getForwardedInput(method, path string) *httpio.Input {
	input := &httpio.Input{HasBody: method != http.MethodDelete}
	switch {
	case path == "/v1/admin/usage", method == http.MethodGet && path == "/v1/admin/tenants":
		input.Parameters = []string{"cursor", "limit"}
	case path == "/v1/admin/missing":
		input.Parameters = []string{"cursor"}
	case method == http.MethodDelete && strings.HasPrefix(path, "/v1/admin/nodes/"):
		input.Parameters = []string{"force", "node_id", "cluster_id"}
		input.Choices = map[string][]string{"force": httpio.Booleans}
	case method != http.MethodGet && admin.AcceptsSignature(path):
		input.Parameters = []string{admin.SignatureParameter}
	}
	return input
}
