package index

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
)

const (
	maxQueuedJobs = 8192
	// A throttled job takes tens of milliseconds with its pauses. In a longer queue jobs would outlive their
	// callers' timeouts, and the workers would run only jobs that nobody waits for.
	maxQueuedJobsPerThrottledWorker = 16
	// For the same reason, a throttled job that has waited this long is refused: those of large placement groups take seconds.
	maxThrottledWait = time.Second
)

// job is blocking work. Exactly one of its functions is called.
type job struct {
	run  func()
	fail func(error)
}

// workerPool runs jobs in order on a fixed number of tasks.
type workerPool struct {
	name    string
	runtime consensus.Runtime
	// isThrottled selects background work: a short queue, and snapshots that pause as they are read.
	isThrottled bool
	workers     []consensus.Task

	closableQueue[job] // its mutex also guards idleWorkers

	idleWorkers []consensus.Task
}

func newWorkerPool(runtime consensus.Runtime, name string, workerCount int, isThrottled bool) *workerPool {
	pool := &workerPool{name: name, runtime: runtime, isThrottled: isThrottled, workers: make([]consensus.Task, workerCount)}
	for index := range pool.workers {
		pool.workers[index] = runtime.NewTask(name, func() { pool.runJobs(pool.workers[index]) })
	}
	pool.idleWorkers = append(pool.idleWorkers, pool.workers...)
	return pool
}

// checkCapacity returns the error with which a job would fail if it were submitted now.
func (p *workerPool) checkCapacity() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkCapacityLocked()
}

func (p *workerPool) checkCapacityLocked() error {
	switch length := len(p.queue); {
	case p.isClosed || length >= maxQueuedJobs:
		return rpc.Errorf(rpc.CodeUnavailable, "%s queue accepts no request: closed=%t, length=%d", p.name, p.isClosed, length)
	case p.isThrottled && length >= maxQueuedJobsPerThrottledWorker*len(p.workers):
		return rpc.Errorf(rpc.CodeBusy, "%s queue is full: length=%d", p.name, length)
	}
	return nil
}

func (p *workerPool) submit(submitted job) {
	p.mutex.Lock()
	if err := p.checkCapacityLocked(); err != nil {
		p.mutex.Unlock()
		submitted.fail(err)
		return
	}
	defer p.mutex.Unlock()
	if p.isThrottled {
		submitted = p.limitWait(submitted)
	}
	p.queue = append(p.queue, submitted)
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last].Schedule(0)
		p.idleWorkers = p.idleWorkers[:last]
	}
}

// limitWait returns a job that fails in place of submitted if it starts after maxThrottledWait.
func (p *workerPool) limitWait(submitted job) job {
	deadline := p.runtime.Now().Add(maxThrottledWait)
	return job{fail: submitted.fail, run: func() {
		if p.runtime.Now().After(deadline) {
			submitted.fail(rpc.Errorf(rpc.CodeBusy, "%s queue is slow: the request has waited for over %s", p.name, maxThrottledWait))
		} else {
			submitted.run()
		}
	}}
}

func (p *workerPool) runJobs(worker consensus.Task) {
	for next, ok := p.takeJob(worker); ok; next, ok = p.takeJob(worker) {
		next.run()
	}
}

func (p *workerPool) takeJob(worker consensus.Task) (next job, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.idleWorkers = append(p.idleWorkers, worker)
		return job{}, false
	}
	next, p.queue[0] = p.queue[0], job{}
	p.queue = p.queue[1:]
	return next, true
}

func (p *workerPool) close() {
	p.closeQueue(p.submit)
	for _, worker := range p.workers {
		worker.Stop()
	}
}
