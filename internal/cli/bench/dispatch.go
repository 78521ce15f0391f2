package bench

import (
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
	// idle has one stack per endpoint. Reusing the most recent connection keeps both sides' working sets small.
	idle      [][]*worker
	nextStack int
}

// dispatchSchedule returns when every request of phases is answered or has failed.
func (s *session) dispatchSchedule(ctx context.Context, phases []phase, results *collector) {
	d := &dispatcher{session: s, idle: make([][]*worker, len(s.endpoints))}
	d.becameIdle.L = &d.mutex
	var group sync.WaitGroup
	for i := range s.workers {
		// The first workers, which the preload has connected, go on top.
		w := s.workers[len(s.workers)-1-i]
		w.requests = make(chan scheduledRequest, 1)
		d.releaseWorker(w)
		group.Go(func() { d.serveRequests(w) })
	}
	s.scheduleCount++
	random := rand.New(rand.NewPCG(mixBits(s.workload.Seed)+s.scheduleCount, uint64(s.options.Shard.Index)))
	lastSendAt := phases[len(phases)-1].during.end + int64(drainTimeout)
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
	for {
		for range d.idle {
			d.nextStack = (d.nextStack + 1) % len(d.idle)
			if stack := d.idle[d.nextStack]; len(stack) > 0 {
				d.idle[d.nextStack] = stack[:len(stack)-1]
				return stack[len(stack)-1]
			}
		}
		d.becameIdle.Wait()
	}
}

func (d *dispatcher) releaseWorker(w *worker) {
	index := w.connection.preferredIndex
	d.mutex.Lock()
	d.idle[index] = append(d.idle[index], w)
	d.mutex.Unlock()
	d.becameIdle.Signal()
}
