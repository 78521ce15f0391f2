package index

import (
	"sync"

	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/rpc"
)

const maxQueuedJobs = 8192

// job is blocking work. Exactly one of its functions is called.
type job struct {
	run  func()
	fail func(error)
}

// workerPool runs jobs in order on a fixed number of tasks.
type workerPool struct {
	name    string
	runtime consensus.Runtime
	// isThrottled makes a worker pause after each job for as long as the job took.
	isThrottled bool
	workers     []consensus.Task

	mutex       sync.Mutex
	queue       []job
	idleWorkers []consensus.Task
	isClosed    bool
}

func newWorkerPool(runtime consensus.Runtime, name string, workerCount int, isThrottled bool) *workerPool {
	pool := &workerPool{name: name, runtime: runtime, isThrottled: isThrottled, workers: make([]consensus.Task, workerCount)}
	for index := range pool.workers {
		pool.workers[index] = runtime.NewTask(name, func() { pool.runJobs(pool.workers[index]) })
	}
	pool.idleWorkers = append(pool.idleWorkers, pool.workers...)
	return pool
}

func (p *workerPool) submit(submitted job) {
	p.mutex.Lock()
	if p.isClosed || len(p.queue) >= maxQueuedJobs {
		err := rpc.Errorf(rpc.CodeUnavailable, "%s queue accepts no request: closed=%t, length=%d", p.name, p.isClosed, len(p.queue))
		p.mutex.Unlock()
		submitted.fail(err)
		return
	}
	defer p.mutex.Unlock()
	p.queue = append(p.queue, submitted)
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last].Schedule(0)
		p.idleWorkers = p.idleWorkers[:last]
	}
}

func (p *workerPool) runJobs(worker consensus.Task) {
	for next, ok := p.takeJob(worker); ok; next, ok = p.takeJob(worker) {
		if !p.isThrottled {
			next.run()
			continue
		}
		start := p.runtime.Now()
		next.run()
		worker.Schedule(p.runtime.Now().Sub(start))
		return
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
	p.mutex.Lock()
	discarded := p.queue
	p.queue, p.isClosed = nil, true
	p.mutex.Unlock()
	for _, queued := range discarded {
		p.submit(queued) // fails it
	}
	for _, worker := range p.workers {
		worker.Stop()
	}
}
