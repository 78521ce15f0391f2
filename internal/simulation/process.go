package simulation

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

const (
	noTimeout    time.Duration = -1
	restartDelay               = time.Second
)

// process is one incarnation of a node. Its blocking code runs in coroutines, which only the event loop
// resumes. It implements pace.Runtime.
type process struct {
	*world
	node        *node
	incarnation uint64
	logger      *slog.Logger
	isDead      bool
	coroutines  []*coroutine

	maps       *clustermap.Holder
	mapChanged signal
	leaders    map[uint32]uint32 // the presumed leader node of each group

	// The process has one of these roles.
	control *controlProcess
	storage *storageProcess
	gateway *gatewayProcess
}

type coroutine struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// processExit is the panic that unwinds the coroutines of a crashed process.
type processExit struct{}

// schedule calls run after delay, or after the pause of the process, unless the process has crashed.
func (p *process) schedule(delay time.Duration, run func()) {
	p.After(p.node.machineID, delay, func() {
		if !p.isDead {
			run()
		}
	})
}

func (p *process) startCoroutine(run func()) {
	p.schedule(0, func() {
		started := &coroutine{}
		started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if failure := recover(); failure != nil && failure != (processExit{}) {
					panic(fmt.Sprintf("%v\n%s", failure, debug.Stack()))
				}
			}()
			started.yield = yield
			run()
		})
		p.coroutines = append(p.coroutines, started)
		p.resumeCoroutine(started)
	})
}

func (p *process) resumeCoroutine(resumed *coroutine) {
	p.running = resumed
	if _, isSuspended := resumed.resume(); !isSuspended {
		p.coroutines = slices.DeleteFunc(p.coroutines, func(other *coroutine) bool { return other == resumed })
	}
	p.running = nil
}

// exitProcess ends the process after the current event, and restarts it as a service manager would.
func (p *process) exitProcess() {
	p.schedule(0, func() {
		p.recordEvent("process exited", "name", p.node.name)
		p.crashNode(p.node, false)
		p.After(0, restartDelay, func() { p.startNode(p.node) })
	})
}

func (p *process) stopCoroutines() {
	p.isDead = true
	for _, stopped := range p.coroutines {
		stopped.stop()
	}
}

// waitForCallback suspends the calling coroutine until the function that start receives is called, and
// reports false if timeout elapsed first. Later calls of that function have no effect.
func (p *process) waitForCallback(timeout time.Duration, start func(wake func())) (isWoken bool) {
	suspended, isFinished := p.running, false
	finish := func(isByCallback bool) {
		if !isFinished {
			isFinished, isWoken = true, isByCallback
			p.resumeCoroutine(suspended)
		}
	}
	if timeout != noTimeout {
		p.schedule(timeout, func() { finish(false) })
	}
	start(func() { p.schedule(0, func() { finish(true) }) })
	if !suspended.yield(struct{}{}) {
		panic(processExit{})
	}
	return isWoken
}

// signal wakes the coroutines that wait for a condition.
type signal struct{ waiters []func() }

func (s *signal) notify() {
	for _, wake := range s.waiters {
		wake()
	}
	s.waiters = nil
}

func (p *process) waitForSignal(awaited *signal, timeout time.Duration) bool {
	return p.waitForCallback(timeout, func(wake func()) { awaited.waiters = append(awaited.waiters, wake) })
}

// waitUntil checks isDone after each notification of changed, and reports false if timeout elapsed first.
func (p *process) waitUntil(changed *signal, timeout time.Duration, isDone func() bool) bool {
	for deadline := p.Now().Add(timeout); !isDone(); p.waitForSignal(changed, deadline.Sub(p.Now())) {
		if !p.Now().Before(deadline) {
			return false
		}
	}
	return true
}

func (p *process) sleepFor(duration time.Duration) { p.waitForCallback(duration, func(func()) {}) }

// Sleep reports false if ctx has ended. It also compares the deadline, because a pause that was cut short
// postpones the event that cancels ctx, and a retry loop would then spin without advancing virtual time.
func (p *process) Sleep(ctx context.Context, duration time.Duration) bool {
	p.sleepFor(limitTimeout(ctx, p.Now(), duration))
	return ctx.Err() == nil && limitTimeout(ctx, p.Now(), time.Nanosecond) > 0
}

type deadlineKey struct{}

// WithTimeout returns a context that ends in virtual time.
func (p *process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	timeout = limitTimeout(ctx, p.Now(), timeout)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, deadlineKey{}, p.Now().Add(timeout)))
	p.schedule(timeout, cancel)
	return ctx, cancel
}

func limitTimeout(ctx context.Context, now time.Time, timeout time.Duration) time.Duration {
	if deadline, ok := ctx.Value(deadlineKey{}).(time.Time); ok {
		timeout = min(timeout, deadline.Sub(now))
	}
	return max(timeout, 0)
}

// RunAll runs task for each index below count, at most limit at a time, and waits for all.
func (p *process) RunAll(count, limit int, task func(index int)) {
	if count == 0 {
		return
	}
	startedCount, finishedCount := 0, 0
	p.waitForCallback(noTimeout, func(wake func()) {
		for range min(count, limit) {
			p.startCoroutine(func() {
				for startedCount < count {
					startedCount++
					task(startedCount - 1)
					finishedCount++
					if finishedCount == count {
						wake()
					}
				}
			})
		}
	})
}
