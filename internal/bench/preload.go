package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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
				if err := retryRequest(ctx, func() error { return task(w, index) }); err != nil {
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
		sleepFor(ctx, delay/2+rand.N(delay))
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

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// preloadDataset creates the tenants and puts every preloaded key.
func (s *session) preloadDataset(ctx context.Context) error {
	if s.options.AdminToken == "" {
		return errors.New("the admin token is empty; creating tenants requires it")
	}
	err := s.runClosedLoop(ctx, "create tenants", len(s.data.tenants), func(w *worker, index int) error {
		return w.createTenant(&s.data.tenants[index])
	})
	if err != nil {
		return err
	}
	// The stride is a prime above maxKeyCount. It permutes the keys, so that they do not arrive in name order.
	const stride = 2654435761
	keyCount := len(s.data.keys)
	return s.runClosedLoop(ctx, "preload keys", keyCount, func(w *worker, index int) error {
		key := s.data.getPreloadedKey(int(int64(index) * stride % int64(keyCount)))
		w.seedRandom(key.tenant.nameSeed + uint64(key.index))
		return w.putKey(key, s.values.drawUniqueValue(w.random), 0).err
	})
}

// createTenant uses a new name in each attempt: the token of an attempt with an unknown outcome cannot be recovered.
func (w *worker) createTenant(created *tenant) error {
	result := w.beginRequest(classPutSmall, http.MethodPost, "/v1/admin/tenants")
	if result.err != nil {
		return result.err
	}
	request := fmt.Appendf(nil, `{"name":"bench-%d-%08x"}`, created.number, rand.Uint32())
	w.connection.endHeader(w.options.AdminToken, len(request))
	body := w.exchangeRequest(&result, request, http.StatusCreated)
	if result.err != nil {
		return result.err
	}
	var response struct {
		Token string `json:"token"`
	}
	if err := json.Unmarshal(body, &response); err != nil || response.Token == "" {
		return fmt.Errorf("the response of %d bytes for tenant %d has no token", len(body), created.number)
	}
	created.token = response.Token
	return nil
}

// verifyWrites reads back a uniform sample of the keys written since the given time, and returns the sample's size.
// Without it, the loss of a key that no request happened to read would go unnoticed.
func (s *session) verifyWrites(ctx context.Context, since int64) (int, error) {
	var keys []keyReference
	writtenCount := 0
	for i := range s.data.tenants {
		for key, history := (keyReference{tenant: &s.data.tenants[i]}).seekKey(); history != nil; key, history = key.getSuccessor().seekKey() {
			if !history.hasWriteSince(since) {
				continue
			}
			writtenCount++
			if len(keys) < s.options.VerifyKeyCount {
				keys = append(keys, key)
			} else if slot := rand.IntN(writtenCount); slot < len(keys) {
				keys[slot] = key
			}
		}
	}
	return len(keys), s.runClosedLoop(ctx, "read back written keys", len(keys), func(w *worker, index int) error {
		return w.getKey(keys[index]).err
	})
}
