package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/body"
)

const (
	// A smaller value is about as long as the request and response that would replace it.
	minPutByHashSize = 1 << 10
	// After this many new values in a row, only one in probeInterval is tried by hash, so that a first import does
	// not double its requests.
	maxConsecutiveMisses = 64
	probeInterval        = 16
	minAlwaysProbedSize  = 256 << 10
)

// uploader avoids sending values that the tenant already stores. It is safe for concurrent use.
type uploader struct{ missCount atomic.Int64 }

func (u *uploader) putValue(ctx context.Context, tenant *client.Client, key string, value []byte, options *client.PutOptions) error {
	var hashErr error
	if len(value) >= minPutByHashSize && u.shouldProbe(len(value)) {
		// With one idempotency key, an unanswered put by hash and the upload cannot both take effect.
		options = new(*options)
		options.IdempotencyKey = rand.Text()
		_, hashErr = tenant.PutByHash(ctx, key, body.Sum(value).String(), options)
		if !errors.Is(hashErr, client.ErrNotFound) && !errors.Is(hashErr, client.ErrOutcomeUnknown) {
			u.missCount.Store(0)
			return hashErr
		}
		u.missCount.Add(1)
	}
	_, err := tenant.Put(ctx, key, value, options)
	if err != nil && errors.Is(hashErr, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w; the upload after it failed: %s", hashErr, err.Error())
	}
	return err
}

func (u *uploader) shouldProbe(size int) bool {
	return size >= minAlwaysProbedSize || u.missCount.Load() < maxConsecutiveMisses || u.missCount.Add(1)%probeInterval == 0
}
