package transfer

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/checkpoint"
	"github.com/corvane/certkv/internal/cluster/body"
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

type upload struct {
	key     string
	value   []byte
	options client.PutOptions
	// earlier, if it has a token, is the put to repeat.
	earlier       checkpoint.Attempt
	recordAttempt func(retryToken string, isByHash bool) error
}

func (u *uploader) putValue(ctx context.Context, tenant *client.Client, next upload) (version uint64, err error) {
	options, isByHash := next.options, next.earlier.IsByHash
	if options.RetryToken = next.earlier.RetryToken; options.RetryToken == "" {
		isByHash = len(next.value) >= minPutByHashSize && u.shouldProbe(len(next.value))
	}
	options.OnRetryToken = func(token string) error { return next.recordAttempt(token, isByHash) }
	if isByHash {
		// Only a definite refusal permits the upload: after ErrOutcomeUnknown, both writes could take effect.
		// ErrUnavailable includes a value whose copies are lost, which the upload restores.
		result, err := tenant.PutByHash(ctx, next.key, body.Sum(next.value).String(), &options)
		if err == nil {
			u.missCount.Store(0)
			return result.Version, nil
		} else if !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnavailable) {
			return 0, err
		}
		u.missCount.Add(1)
		options.RetryToken, isByHash = "", false
	}
	entry, err := tenant.Put(ctx, next.key, next.value, &options)
	if err != nil {
		return 0, err
	}
	return entry.Version, nil
}

func (u *uploader) shouldProbe(size int) bool {
	return size >= minAlwaysProbedSize || u.missCount.Load() < maxConsecutiveMisses || u.missCount.Add(1)%probeInterval == 0
}
