package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/transport"
)

// WriteResult describes the version that a write without an upload created. The fields mean the same as in Entry.
type WriteResult struct {
	Version   uint64 `json:"version,string"`
	ExpiresAt int64  `json:"expires_at,omitempty"`
}

// RenewOptions need TTL or ExpiresAt. The fields mean the same as in PutOptions.
type RenewOptions struct {
	TTL            time.Duration
	ExpiresAt      int64
	IfVersion      *uint64
	IdempotencyKey string
	RetryToken     string
}

// Copy puts the value of sourceKey under key without transferring it, or fails with ErrNotFound. The content type and
// metadata are the source's unless options set them; the expiry is not copied. options may be nil.
func (c *Client) Copy(ctx context.Context, sourceKey, key string, options *PutOptions) (*WriteResult, error) {
	return c.writeWithoutValue(ctx, http.MethodPost, key, "&from_key="+escapeQuery(sourceKey), options)
}

// PutByHash is Put for a value that one of the tenant's keys has. After ErrNotFound, use Put. options may be nil.
func (c *Client) PutByHash(ctx context.Context, key, hash string, options *PutOptions) (*WriteResult, error) {
	return c.writeWithoutValue(ctx, http.MethodPost, key, "&from_hash="+escapeQuery(hash), options)
}

// RenewExpiry gives key a new expiry and a new version, or fails with ErrNotFound.
func (c *Client) RenewExpiry(ctx context.Context, key string, options RenewOptions) (*WriteResult, error) {
	return c.writeWithoutValue(ctx, http.MethodPatch, key, "", &PutOptions{
		TTL: options.TTL, ExpiresAt: options.ExpiresAt, IfVersion: options.IfVersion,
		IdempotencyKey: options.IdempotencyKey, RetryToken: options.RetryToken,
	})
}

func (c *Client) writeWithoutValue(ctx context.Context, method, key, sourceQuery string, options *PutOptions) (*WriteResult, error) {
	options = cmp.Or(options, &PutOptions{})
	target, targetErr := buildKeyTarget(key)
	expiryQuery, expiryErr := options.buildExpiryQuery()
	header, err := options.buildHeader()
	if err := cmp.Or(targetErr, expiryErr, err); err != nil {
		return nil, err
	}
	result := &WriteResult{}
	err = c.send(ctx, &transport.Request{
		Method: method, Target: target + sourceQuery + expiryQuery, Header: header,
		RetryToken: options.RetryToken, OnRetryToken: options.OnRetryToken,
		Decode: func(response *transport.Response) error { return json.Unmarshal(response.Body, result) },
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}
