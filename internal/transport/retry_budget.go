package transport

import (
	"sync"
	"time"
)

// The budget gains a retry for every callsPerRetry calls, and minRetriesPerSecond, up to maxRetryBurst.
const (
	callsPerRetry       = 10
	minRetriesPerSecond = 10
	maxRetryBurst       = 200
)

// retryBudget limits one tenant's retries after refusals for overload, which would otherwise multiply it.
// The zero value is full.
type retryBudget struct {
	mutex     sync.Mutex
	used      float64
	updatedAt time.Time
}

func (b *retryBudget) recordCall() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.used = max(b.used-1.0/callsPerRetry, 0)
}

func (b *retryBudget) tryTake(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.used, b.updatedAt = max(b.used-minRetriesPerSecond*max(now.Sub(b.updatedAt).Seconds(), 0), 0), now
	if b.used+1 > maxRetryBurst {
		return false
	}
	b.used++
	return true
}
