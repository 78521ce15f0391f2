package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/corvane/certkv/internal/transport"
)

// Operation is what a scoped token may do with its keys.
type Operation string

// The operations of a scoped token.
const (
	OperationRead   Operation = "read"
	OperationWrite  Operation = "write"
	OperationDelete Operation = "delete"
	OperationList   Operation = "list"
)

// Scope describes a scoped token.
type Scope struct {
	// Key is the token's only key, or with IsPrefix the prefix of all its keys.
	Key        string
	IsPrefix   bool
	Operations []Operation
	// TTL is rounded up to whole seconds, and is at most 7 days. 0 means 10 minutes.
	TTL time.Duration
	// MaxBytes bounds each value that the token writes. 0 means MaxValueBytes.
	MaxBytes int64
}

// ScopedToken works as Config.Token, and as the parameter access_token of a URL.
type ScopedToken struct {
	Token string `json:"token"`
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64 `json:"expires_at"`
}

// CreateScopedToken returns a token that permits only scope. It ends early if the client's token does.
func (c *Client) CreateScopedToken(ctx context.Context, scope Scope) (*ScopedToken, error) {
	fields := map[string]any{"operations": scope.Operations}
	if scope.IsPrefix {
		fields["prefix"] = scope.Key
	} else {
		fields["key"] = scope.Key
	}
	if scope.TTL != 0 {
		fields["ttl"] = int64((scope.TTL + time.Second - 1) / time.Second)
	}
	if scope.MaxBytes != 0 {
		fields["max_bytes"] = scope.MaxBytes
	}
	content, err := jsonv2.Marshal(fields)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return sendForJSON[ScopedToken](ctx, c, &transport.Request{
		Method: http.MethodPost, Target: "/v1/tokens", Header: transport.Header{{Name: "Content-Type", Value: "application/json"}}, Body: content,
	})
}
