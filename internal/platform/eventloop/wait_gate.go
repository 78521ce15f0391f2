package eventloop

import (
	"slices"
	"sync"
)

// WaitGate lets jobs use a resource that usually answers from memory, such as a database with a cache.
//
// Every goroutine encloses its slow operations on the resource, such as reads of a disk, in BeginWait and EndWait. No job
// of the gate starts during one, and BeginWait replaces the runners of those that have started. So the loop continues
// at once, whether the job waits itself or for another goroutine's lock. A nil WaitGate runs no job.
type WaitGate struct {
	loop *Loop

	mutex     sync.Mutex
	waitCount int
	// jobCount counts the running jobs that have started since the last replacement.
	jobCount, replacementCount int
}

// NewWaitGate returns a gate without waits.
func (l *Loop) NewWaitGate() *WaitGate { return &WaitGate{loop: l} }

// Post queues run as a job. If a wait is in progress when it is due, fallback runs instead, and must not block.
func (g *WaitGate) Post(run, fallback func()) {
	if g == nil {
		fallback()
		return
	}
	g.loop.Post(func() {
		replacementCount, isAdmitted := g.admitJob()
		if !isAdmitted {
			fallback()
			return
		}
		run()
		g.finishJob(replacementCount)
	})
}

func (g *WaitGate) admitJob() (replacementCount int, isAdmitted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waitCount == 0 {
		g.jobCount++
	}
	return g.replacementCount, g.waitCount == 0
}

func (g *WaitGate) finishJob(replacementCountAtStart int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.replacementCount == replacementCountAtStart {
		g.jobCount--
	}
}

// BeginWait precedes a slow operation.
func (g *WaitGate) BeginWait() {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waitCount++
	if g.jobCount > 0 {
		g.jobCount, g.replacementCount = 0, g.replacementCount+1
		g.loop.replaceAllRunners()
	}
}

// EndWait follows each BeginWait.
func (g *WaitGate) EndWait() {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waitCount--
}

// replaceAllRunners serves a caller that does not know which runner is about to stall. The others only end early.
func (l *Loop) replaceAllRunners() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || l.isStepped {
		return
	}
	for _, taken := range slices.Clone(l.watchdog.chunks) {
		l.replaceRunner(taken)
	}
}
