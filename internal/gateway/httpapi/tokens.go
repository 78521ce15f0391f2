package httpapi

import (
	"cmp"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

const (
	// maxTokenBodyBytes allows for a key that consists of \u escapes.
	maxTokenBodyBytes      = 6*limits.MaxKeySize + 1024
	defaultTokenTTLSeconds = 600
	maxTokenTTLSeconds     = 7 * 24 * 3600
)

// tokenRequest is the body of POST /v1/tokens.
type tokenRequest struct {
	Key        *string  `json:"key"`
	Prefix     *string  `json:"prefix"`
	Operations []string `json:"operations"`
	TTLSeconds int64    `json:"ttl"`
	MaxBytes   int      `json:"max_bytes"`
}

func serveCreateToken(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	content, err := httpio.ReadBody(exchange, maxTokenBodyBytes)
	if err != nil {
		return err
	}
	// Unlike httpio.DecodeFields, these options refuse a repeated field and invalid UTF-8, which could widen the scope.
	request := tokenRequest{TTLSeconds: defaultTokenTTLSeconds, MaxBytes: body.MaxSize}
	if err := json.Unmarshal(content, &request, json.RejectUnknownMembers(true)); err != nil {
		return apierror.Invalidf("body_invalid", `expected {"key" or "prefix", "operations", "ttl", "max_bytes"}: %.200s`, err.Error())
	}
	scope, err := request.buildScope()
	if err != nil {
		return err
	}
	if scope.ExpiresAt, err = operation.ComputeTokenExpiry(request.TTLSeconds); err != nil {
		return err
	}
	token, err := operation.IssueScopedToken(scope)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(exchange, http.StatusOK, map[string]any{"token": token, "expires_at": scope.ExpiresAt})
}

func (r *tokenRequest) buildScope() (*clustermap.Scope, error) {
	switch {
	case (r.Key == nil) == (r.Prefix == nil):
		return nil, apierror.Invalidf("body_invalid", "the request needs exactly one of key and prefix; an empty prefix covers all keys")
	case len(r.Operations) == 0:
		return nil, apierror.Invalidf("operations_invalid", "operations is empty; expected some of read, write, delete and list")
	case r.TTLSeconds < 1 || r.TTLSeconds > maxTokenTTLSeconds:
		return nil, apierror.Invalidf("ttl_invalid", "ttl is %d; expected 1 to %d seconds", r.TTLSeconds, maxTokenTTLSeconds)
	case r.MaxBytes < 1:
		return nil, apierror.Invalidf("max_bytes_invalid", "max_bytes is %d; expected 1 or more", r.MaxBytes)
	}
	scope := &clustermap.Scope{Key: *cmp.Or(r.Key, r.Prefix), IsPrefix: r.Prefix != nil, MaxValueBytes: min(r.MaxBytes, body.MaxSize)}
	for _, name := range r.Operations {
		action, isKnown := inflight.ActionsByName[name]
		if !isKnown {
			return nil, apierror.Invalidf("operations_invalid", "operations has %.100q; expected read, write, delete or list", name)
		}
		scope.Actions |= action
	}
	if scope.IsPrefix {
		return scope, limits.ValidateKeyText("prefix", []byte(scope.Key))
	}
	return scope, limits.ValidateKey([]byte(scope.Key))
}
