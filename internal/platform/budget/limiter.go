package budget

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// minRateShare is above MinShare, because transfers cost little CPU time, and a node of 900 GB must be rebuilt in 10 minutes.
	minRateShare  = 5.0 / 64
	burstDuration = 50 * time.Millisecond
	// maxSleep bounds how late a waiting caller notices a new rate.
	maxSleep = 250 * time.Millisecond
)

// Clock supplies time.
type Clock interface {
	Now() time.Time
	// Sleep reports false if ctx ended first.
	Sleep(ctx context.Context, duration time.Duration) bool
}

// Limiter admits bytes at the Budget's share of a configured rate. It admits a request of any size
// once the earlier ones are paid for, so a body larger than one second's budget still passes.
type Limiter struct {
	Budget            *Budget
	Clock             Clock
	GetBytesPerSecond func() float64 // positive

	mutex      sync.Mutex
	debtBytes  float64
	lastRefill time.Time
}

// Wait blocks until byteCount bytes are admitted or ctx ends.
func (l *Limiter) Wait(ctx context.Context, priority Priority, byteCount int) error {
	l.TryWait(ctx, priority, byteCount, math.MaxInt64)
	return ctx.Err()
}

// TryWait reports whether byteCount bytes were admitted within about timeout, and before ctx ended.
func (l *Limiter) TryWait(ctx context.Context, priority Priority, byteCount int, timeout time.Duration) bool {
	for {
		delay := l.tryAdmit(l.Clock.Now(), priority, byteCount)
		if delay == 0 {
			return true
		}
		if timeout <= 0 || !l.Clock.Sleep(ctx, delay) {
			return false
		}
		timeout -= delay
	}
}

// Charge corrects the estimate with which work was admitted. A negative byteCount is a refund.
func (l *Limiter) Charge(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.debtBytes += float64(byteCount)
}

// tryAdmit returns 0 if it admitted byteCount bytes, and otherwise the time until the next attempt.
func (l *Limiter) tryAdmit(now time.Time, priority Priority, byteCount int) time.Duration {
	rate := l.GetBytesPerSecond() * l.Budget.useShare(priority, minRateShare, priority == Normal, now)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if elapsed := now.Sub(l.lastRefill); elapsed > 0 {
		l.debtBytes = max(l.debtBytes-rate*elapsed.Seconds(), -rate*burstDuration.Seconds())
		l.lastRefill = now
	}
	// Urgent work may run ahead by a burst, so it passes the normal work that waits.
	excessBytes := l.debtBytes
	if priority == Urgent {
		excessBytes -= rate * burstDuration.Seconds()
	}
	if excessBytes > 0 {
		return time.Millisecond + time.Duration(min(excessBytes/rate, maxSleep.Seconds())*float64(time.Second))
	}
	l.debtBytes += float64(byteCount)
	return 0
}
