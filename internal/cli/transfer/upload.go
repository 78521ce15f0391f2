package transfer

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/corvane/certkv/client"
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

func (u *uploader) putValue(ctx context.Context, tenant *client.Client, key string, value []byte, options *client.PutOptions) (version uint64, err error) {
	if len(value) >= minPutByHashSize && u.shouldProbe(len(value)) {
		// Only a definite refusal permits the upload: after ErrOutcomeUnknown, both writes could take effect.
		// ErrUnavailable includes a value whose copies are lost, which the upload restores.
		result, err := tenant.PutByHash(ctx, key, body.Sum(value).String(), options)
		if err == nil {
			u.missCount.Store(0)
			return result.Version, nil
		} else if !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnavailable) {
			return 0, err
		}
		u.missCount.Add(1)
	}
	entry, err := tenant.Put(ctx, key, value, options)
	if err != nil {
		return 0, err
	}
	return entry.Version, nil
}

func (u *uploader) shouldProbe(size int) bool {
	return size >= minAlwaysProbedSize || u.missCount.Load() < maxConsecutiveMisses || u.missCount.Add(1)%probeInterval == 0
}
