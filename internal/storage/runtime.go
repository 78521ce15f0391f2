package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/pace"
)

// systemRuntime implements reconcile.Runtime with the system clock and goroutines.
type systemRuntime struct{}

func (systemRuntime) Now() time.Time { return time.Now() }

func (systemRuntime) Sleep(ctx context.Context, duration time.Duration) bool {
	return pace.Sleep(ctx, duration)
}

func (systemRuntime) RunAll(count, limit int, task func(index int)) {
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
