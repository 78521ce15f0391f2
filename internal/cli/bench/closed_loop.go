package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	closedLoopConcurrency = 512
	retryTimeout          = time.Minute
	// connectRetryTimeout is short, because the usual cause is a wrong endpoint.
	connectRetryTimeout = 3 * time.Second
	maxRetryDelay       = time.Second
)

// runClosedLoop calls task for each index below count, concurrently and with retries, until one call fails for good.
func (s *session) runClosedLoop(ctx context.Context, label string, count int, task func(w *worker, index int) error) error {
	var nextIndex, doneCount atomic.Int64
	startedAt := time.Now()
	printCount := func(isFinal bool) {
		s.printProgress(isFinal, "%s: %d of %d in %.1f s", label, doneCount.Load(), count, time.Since(startedAt).Seconds())
	}
	stopProgress := repeatInBackground(s.getProgressInterval(), func() { printCount(false) })
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range s.workers[:min(len(s.workers), closedLoopConcurrency)] {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := retryRequest(ctx, func() error {
					defer w.releaseConnection()
					return task(w, index)
				}); err != nil {
					return fmt.Errorf("%s: %w", label, err)
				}
				doneCount.Add(1)
			}
			return nil
		})
	}
	err := group.Wait()
	stopProgress()
	printCount(true)
	return err
}

func retryRequest(ctx context.Context, send func() error) error {
	startedAt := time.Now()
	for delay := 10 * time.Millisecond; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := send()
		if err == nil || !canRetry(err, time.Since(startedAt)) {
			return err
		}
		pace.Sleep(ctx, delay/2+rand.N(delay))
	}
	return ctx.Err()
}

func canRetry(err error, elapsed time.Duration) bool {
	switch status := getStatus(err); {
	case errors.Is(err, errWrongAnswer):
		return false
	case errors.Is(err, errNotConnected):
		return elapsed < connectRetryTimeout
	case status == 0, status == http.StatusConflict, status == http.StatusTooManyRequests, status >= http.StatusInternalServerError:
		return elapsed < retryTimeout
	}
	return false
}
