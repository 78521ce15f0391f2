package workerskv

import (
	"bytes"
	"strconv"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// Most of Cloudflare's SDKs put a key into the URL unescaped and resolve its ".." segments, so a key can select any path
// and query. It cannot change a header. The checks of this file therefore compare the path with the headers.

const (
	sdkLanguageHeader = "X-Stainless-Lang"
	scopeHeader       = "X-Scope"
	// A scope is namespacesScope, or keysScopePrefix and a namespace's id.
	namespacesScope = "namespaces"
	keysScopePrefix = "keys:"
)

// RefuseSDK is for the paths outside PathPrefix, which only a rewritten key makes an SDK request.
func RefuseSDK(exchange *httpserver.Exchange) error {
	if len(exchange.GetField(sdkLanguageHeader)) == 0 {
		return nil
	}
	return apierror.Invalidf("path_unknown", "the request has %s, but path %.200q is outside the Workers KV API; percent-encode the key",
		sdkLanguageHeader, exchange.Target.Path)
}

// mayHaveUnescapedKey holds for every SDK except those that are tested to escape keys: the npm package from version 7.
func (r *request) mayHaveUnescapedKey() bool {
	language := r.GetField(sdkLanguageHeader)
	if string(language) != "js" {
		return len(language) > 0
	}
	majorText, _, _ := bytes.Cut(r.GetField("X-Stainless-Package-Version"), []byte("."))
	majorVersion, err := strconv.Atoi(string(majorText))
	return err != nil || majorVersion < 7
}

// checkConfinement refuses a request whose path may differ from the route or the namespace that its caller named.
func (r *request) checkConfinement() error {
	// The calls that take a key send no POST and no JSON, so they cannot be the origin of such a request.
	hasJSON := bytes.HasPrefix(r.GetContentType(), []byte("application/json"))
	isSuspect := r.mayHaveUnescapedKey() && !r.IsPost() && (!hasJSON || !r.IsPut() || r.route.resource == resourceValue)
	if isSuspect && r.IsGet() {
		if err := r.checkAcceptedType(); err != nil {
			return err
		}
	}
	// A tenant's token changes only the keys of its own namespace.
	actual := r.GetField(scopeHeader)
	if len(actual) == 0 && (!isSuspect || !r.grant.IsAdmin()) {
		return nil
	}
	expected := namespacesScope
	if r.route.isKeyRoute() {
		expected = keysScopePrefix + string(r.route.namespace)
	}
	if string(actual) != expected {
		return apierror.Invalidf("scope_mismatch", "%s is %.100q, but the path has scope %.100q; with an admin token, an SDK that "+
			"does not escape keys must send its scope in this header", scopeHeader, actual, expected)
	}
	return nil
}

// checkAcceptedType uses that the SDKs ask for bytes only when they get a value.
func (r *request) checkAcceptedType() error {
	otherRoutesType := "application/octet-stream"
	if r.route.resource == resourceValue {
		otherRoutesType = "application/json"
	}
	if string(r.GetField("Accept")) != otherRoutesType {
		return nil
	}
	return apierror.Invalidf("key_invalid", "Accept is %s, which path %.200q does not return; percent-encode the key", otherRoutesType, r.Target.Path)
}
