package pipeline

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/client"
)

func sendRequests(ctx context.Context, window *Window, count int, sizeBytes int64, send func() error) error {
	var requests errgroup.Group
	requests.SetLimit(128)
	for range count {
		requests.Go(func() error { return window.SendRequest(ctx, sizeBytes, send) })
	}
	return requests.Wait()
}

func TestWindowKeepsRequestsOnASlowLinkFromTimingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window Window
		link := rate.NewLimiter(125_000, 30<<10)
		for _, sizeBytes := range []int{100, 30 << 10} { // The small values open the window first.
			require.NoError(t, sendRequests(t.Context(), &window, 2000, int64(sizeBytes), func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				return link.WaitN(ctx, sizeBytes)
			}))
		}
	})
}

func TestWindowOpensOnAFastLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.NoError(t, sendRequests(t.Context(), &Window{}, 1280, 1<<20, func() error { time.Sleep(time.Second); return nil }))
		require.Less(t, time.Since(startedAt), 20*time.Second)
	})
}

func TestRateLimitIsFinalOnlyIfNoRequestSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		require.NoError(t, sendRequests(t.Context(), &Window{}, 100, 0, func() error {
			if callCount.Add(1) == 1 {
				time.Sleep(30 * time.Second)
				return client.ErrRateLimited
			}
			time.Sleep(time.Second)
			return nil
		}))

		startedAt := time.Now()
		err := sendRequests(t.Context(), &Window{}, 100, 0, func() error { time.Sleep(30 * time.Second); return client.ErrRateLimited })
		require.ErrorIs(t, err, client.ErrRateLimited)
		require.Equal(t, 30*time.Second, time.Since(startedAt))
	})
}
