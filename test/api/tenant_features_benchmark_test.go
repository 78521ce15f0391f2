package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/corvane/certkv/client"
)

// BenchmarkScopedTokens compares the kinds of tokens on gets of cached values. Use -benchtime=1x.
func BenchmarkScopedTokens(b *testing.B) {
	n, r := createNamespace(b), routeComparison{dataset: dataset{keyCount: 50_000}, concurrency: 64, consume: discardBody}
	requireStatus(b, 200, newRequest(b, n.Token, "PUT", "/v1/keys/key", buildRandomValue(200)))
	buildCreation := func(index int) *http.Request {
		return newRequest(b, n.Token, "POST", "/v1/tokens", fmt.Sprintf(`{"key": "key", "operations": ["read"], "max_bytes": %d}`, 1+index))
	}
	tokens := make([]string, r.keyCount)
	for index := range tokens {
		tokens[index] = decodeJSON[client.ScopedToken](b, requireStatus(b, 200, buildCreation(index))).Token
	}
	r.measure(b, "creation", route{1, buildCreation})
	r.measure(b, "tenant", route{1, func(int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys/key", "") }})
	r.measure(b, "scoped", route{1, func(int) *http.Request { return newRequest(b, tokens[0], "GET", "/v1/keys/key", "") }})
	r.measure(b, "scoped-in-url", route{1, func(int) *http.Request { return newLinkRequest(b, tokens[0], "GET", "/v1/keys/key?", "") }})
	r.measure(b, "scoped-used-once", route{1, func(index int) *http.Request { return newRequest(b, tokens[index], "GET", "/v1/keys/key", "") }})
}

// BenchmarkListOptions reads 20,000 posts in pages, and reports the cost per key. Use -benchtime=1x.
func BenchmarkListOptions(b *testing.B) {
	for _, r := range []routeComparison{{dataset: dataset{valueBytes: 500, keyCount: 20_000}}, {dataset: dataset{valueBytes: 32 << 10, keyCount: 2000}}} {
		r.concurrency, r.consume = 64, discardBody
		n := createNamespace(b)
		r.sendRequests(b, route{1, func(index int) *http.Request {
			return newRequest(b, n.Token, "PUT", "/v1/keys/source/"+formatKey(index), buildRandomValue(r.valueBytes))
		}})
		// A gateway has not cached a small value under the key of its copy.
		copies := route{1, func(index int) *http.Request {
			return newRequest(b, n.Token, "POST", fmt.Sprintf("/v1/keys/%s?from_key=source/%[1]s", formatKey(index)), "")
		}}
		r.sendRequests(b, copies)
		buildPages := func(pageSize int, options string) route {
			return route{pageSize, func(index int) *http.Request {
				return newRequest(b, n.Token, "GET", fmt.Sprintf("/v1/keys?start=%s&end=%s%s", formatKey(index), formatKey(index+pageSize), options), "")
			}}
		}
		measure := func(name string, measured route) { r.measure(b, fmt.Sprint(r.valueBytes, "B/", name), measured) }
		measure("reverse-20-first", buildPages(20, "&reverse=true"))
		measure("values-20-first", buildPages(20, "&reverse=true&values=true"))
		for _, pageSize := range []int{20, min(1000, 2<<20/r.valueBytes)} {
			measure(fmt.Sprint("forward-", pageSize), buildPages(pageSize, ""))
			measure(fmt.Sprint("reverse-", pageSize), buildPages(pageSize, "&reverse=true"))
			measure(fmt.Sprint("values-", pageSize), buildPages(pageSize, "&reverse=true&values=true"))
		}
		measure("gets", route{1, func(index int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys/"+formatKey(index), "") }})
	}
}
