package pipeline

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane/certkv/client"
)

const (
	// maxHealthyLatency leaves room below the client's stall timeout for a window that has just doubled.
	maxHealthyLatency = 2 * time.Second
	minRequestBytes   = 2 << 10
	minWindowBytes    = 8 * minRequestBytes
)

// Window limits the bytes of concurrent requests to what the link and the tenant's rate limit serve promptly, as TCP's
// congestion window does. Without it, all requests of a slow transfer time out together. The zero value is ready for use.
type Window struct {
	mutex                     sync.Mutex
	waiters                   []windowWaiter // oldest first
	extraBytes, inFlightBytes int64
	lastSuccessAt             time.Time
	// failure ends the requests that wait, each of which would otherwise use up its own retries.
	failure error
}

type windowWaiter struct {
	sizeBytes int64
	admission chan error
}

// SendRequest calls send once the window has room, and again after a rate limit under which other requests succeed.
// Once a request has used up its retries, later ones get its error.
func (w *Window) SendRequest(ctx context.Context, sizeBytes int64, send func() error) error {
	waiter := windowWaiter{max(sizeBytes, minRequestBytes), make(chan error, 1)}
	for {
		w.mutex.Lock()
		w.waiters = append(w.waiters, waiter)
		w.admitWaitersLocked()
		w.mutex.Unlock()
		err := cmp.Or(<-waiter.admission, ctx.Err())
		startedAt := time.Now()
		if err == nil {
			err = send()
		}
		if isRepeated := w.finishRequest(waiter.sizeBytes, startedAt, err); !isRepeated {
			return err
		}
	}
}

func (w *Window) admitWaitersLocked() {
	for len(w.waiters) > 0 && (w.inFlightBytes == 0 || w.inFlightBytes+w.waiters[0].sizeBytes <= minWindowBytes+w.extraBytes) {
		w.inFlightBytes += w.waiters[0].sizeBytes
		w.waiters[0].admission <- w.failure
		w.waiters = w.waiters[1:]
	}
}

func (w *Window) finishRequest(sizeBytes int64, startedAt time.Time, err error) (isRepeated bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch isRateLimited := errors.Is(err, client.ErrRateLimited); {
	case err == nil:
		w.lastSuccessAt = time.Now()
	case isRateLimited && w.lastSuccessAt.After(startedAt):
		isRepeated = true
	case isRateLimited || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown):
		w.failure = cmp.Or(w.failure, err)
	}
	if time.Since(startedAt) > maxHealthyLatency {
		w.extraBytes = max(0, min(w.extraBytes, 2*w.inFlightBytes)-sizeBytes/2)
	} else if err == nil && len(w.waiters) > 0 {
		w.extraBytes += sizeBytes
	}
	w.inFlightBytes -= sizeBytes
	w.admitWaitersLocked()
	return isRepeated
}
