package throttle

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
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

// Limiter admits bytes at the Governor's share of a configured rate. It admits a request of any size
// once the earlier ones are paid for, so a body larger than one second's budget still passes.
type Limiter struct {
	Governor          *Governor
	Clock             Clock
	GetBytesPerSecond func() float64 // positive

	mutex      sync.Mutex
	debtBytes  float64
	lastRefill time.Time
}

// Wait blocks until byteCount bytes are admitted or ctx ends.
func (l *Limiter) Wait(ctx context.Context, byteCount int) error {
	l.TryWait(ctx, byteCount, math.MaxInt64)
	return ctx.Err()
}

// TryWait reports whether byteCount bytes were admitted within about timeout, and before ctx ended.
func (l *Limiter) TryWait(ctx context.Context, byteCount int, timeout time.Duration) bool {
	for {
		delay := l.tryAdmit(l.Clock.Now(), byteCount)
		if delay == 0 {
			return true
		}
		if timeout <= 0 || !l.Clock.Sleep(ctx, delay) {
			return false
		}
		timeout -= delay
	}
}

// Refund returns admitted bytes that were not used.
func (l *Limiter) Refund(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.debtBytes -= float64(byteCount)
}

// tryAdmit returns 0 if it admitted byteCount bytes, and otherwise the time until the next attempt.
func (l *Limiter) tryAdmit(now time.Time, byteCount int) time.Duration {
	rate := l.GetBytesPerSecond() * l.Governor.UpdateShare(now, true)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if elapsed := now.Sub(l.lastRefill); elapsed > 0 {
		l.debtBytes = max(l.debtBytes-rate*elapsed.Seconds(), -rate*burstDuration.Seconds())
		l.lastRefill = now
	}
	if l.debtBytes > 0 {
		return time.Millisecond + time.Duration(min(l.debtBytes/rate, maxSleep.Seconds())*float64(time.Second))
	}
	l.debtBytes += float64(byteCount)
	return 0
}
