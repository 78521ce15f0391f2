package client

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/transport"
)

// IncrementOptions modify an increment. The fields mean the same as in PutOptions, but TTL applies only to a new key.
type IncrementOptions struct {
	TTL            time.Duration
	IdempotencyKey string
	RetryToken     string
	OnRetryToken   func(token string) error
}

// Counter is a key's state directly after an increment.
type Counter struct {
	Value   int64  `json:"value"`
	Version uint64 `json:"version,string"`
}

// Increment adds delta to the decimal integer under key, which is 0 if the key is absent. It fails with ErrConflict
// if the key has another value, or if the sum overflows. options may be nil.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options *IncrementOptions) (*Counter, error) {
	options = cmp.Or(options, &IncrementOptions{})
	putOptions := &PutOptions{TTL: options.TTL, IdempotencyKey: options.IdempotencyKey}
	target, targetErr := buildKeyTarget(key)
	expiryQuery, expiryErr := putOptions.buildExpiryQuery()
	header, err := putOptions.buildHeader()
	if err := cmp.Or(targetErr, expiryErr, err); err != nil {
		return nil, err
	}
	return sendForJSON[Counter](ctx, c, &transport.Request{
		Method: http.MethodPost, Target: target + "&increment=" + strconv.FormatInt(delta, 10) + expiryQuery, Header: header,
		RetryToken: options.RetryToken, OnRetryToken: options.OnRetryToken,
	})
}
