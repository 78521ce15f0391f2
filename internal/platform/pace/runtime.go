package pace

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Runtime is a clock and a source of concurrency, which a simulation replaces.
type Runtime interface {
	Now() time.Time
	// Sleep reports false if ctx ended first.
	Sleep(ctx context.Context, duration time.Duration) bool
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// RunAll runs task for each index below count, at most limit at a time, and waits for all.
	RunAll(count, limit int, task func(index int))
}

// CallAll runs call for all items concurrently, with a context that ends after timeout, and joins the errors.
func CallAll[T any](ctx context.Context, runtime Runtime, timeout time.Duration, items []T, call func(context.Context, T) error) error {
	ctx, cancel := runtime.WithTimeout(ctx, timeout)
	defer cancel()
	failures := make([]error, len(items))
	runtime.RunAll(len(items), len(items), func(index int) { failures[index] = call(ctx, items[index]) })
	return errors.Join(failures...)
}

// SystemRuntime implements Runtime with the system clock and goroutines.
type SystemRuntime struct{}

// Now implements Runtime.
func (SystemRuntime) Now() time.Time { return time.Now() }

// Sleep implements Runtime.
func (SystemRuntime) Sleep(ctx context.Context, duration time.Duration) bool {
	return Sleep(ctx, duration)
}

// WithTimeout implements Runtime.
func (SystemRuntime) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

// RunAll implements Runtime.
func (SystemRuntime) RunAll(count, limit int, task func(index int)) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(count, limit) {
		workers.Go(func() {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				task(index)
			}
		})
	}
	workers.Wait()
}
