package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// minSleep bounds the dispatcher's wakeups at high rates. The delay that it adds counts as latency.
	minSleep = 100 * time.Microsecond
	// maxPreciseSleep is the longest wait that cannot be cancelled.
	maxPreciseSleep = 20 * time.Millisecond
	// drainTimeout is how long after the end of a schedule overdue requests are still sent.
	drainTimeout = time.Second
)

var errNotSent = errors.New("no connection became available in time")

// dispatcher hands each request, at its scheduled time, to an idle worker.
//
// It needs no queue: when all workers are busy it blocks, and later requests keep their scheduled times.
type dispatcher struct {
	*session
	mutex      sync.Mutex
	becameIdle sync.Cond
	idle       []*worker // a stack
}

// dispatchSchedule returns when every request of phases is answered or has failed.
func (s *session) dispatchSchedule(ctx context.Context, phases []phase, results *collector) {
	d := &dispatcher{session: s}
	d.becameIdle.L = &d.mutex
	var group sync.WaitGroup
	for _, w := range s.workers {
		w.requests = make(chan scheduledRequest, 1)
		d.releaseWorker(w)
		group.Go(func() { d.serveRequests(w) })
	}
	s.scheduleCount++
	random := rand.New(rand.NewPCG(mixBits(s.workload.Seed)+s.scheduleCount, uint64(s.options.Shard.Index)))
	lastSendAt := phases[len(phases)-1].during.end + int64(cmp.Or(s.options.testDrainTimeout, drainTimeout))
	generateRequests(phases, random, func(next scheduledRequest) bool {
		now := s.waitUntil(ctx, next.scheduledAt)
		if now > min(next.scheduledAt+int64(requestTimeout), lastSendAt) {
			results.addUnsent(next, now)
		} else if ctx.Err() == nil {
			d.acquireWorker().requests <- next
		}
		return ctx.Err() == nil
	})
	for _, w := range s.workers {
		close(w.requests)
	}
	group.Wait()
}

// waitUntil returns the time, which is at or after target unless ctx is cancelled.
func (s *session) waitUntil(ctx context.Context, target int64) int64 {
	now := s.clock.getTime()
	for ; now < target && ctx.Err() == nil; now = s.clock.getTime() {
		remaining := time.Duration(target - now)
		if remaining > maxPreciseSleep {
			pace.Sleep(ctx, remaining-maxPreciseSleep/2)
			continue
		}
		// The runtime's timers round up to 1 ms, which would add latency and send requests in batches.
		timeout := unix.NsecToTimeval(int64(max(remaining, minSleep)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout)
	}
	return now
}

func (d *dispatcher) serveRequests(w *worker) {
	for next := range w.requests {
		w.busySince.Store(next.scheduledAt)
		w.seedRandom(next.seed)
		result := w.executeOperation(next.kind)
		w.releaseConnection()
		w.busySince.Store(0)
		w.samplesMutex.Lock()
		w.samples = append(w.samples, sample{scheduledAt: next.scheduledAt, outcome: result})
		w.samplesMutex.Unlock()
		d.releaseWorker(w)
	}
}

func (d *dispatcher) acquireWorker() *worker {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.idle) == 0 {
		d.becameIdle.Wait()
	}
	w := d.idle[len(d.idle)-1]
	d.idle = d.idle[:len(d.idle)-1]
	return w
}

func (d *dispatcher) releaseWorker(w *worker) {
	d.mutex.Lock()
	d.idle = append(d.idle, w)
	d.mutex.Unlock()
	d.becameIdle.Signal()
}
