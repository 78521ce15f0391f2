package eventloop

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

const maxIdleTasks = 4096

// The states of a Task.
const (
	stateRunning int32 = iota
	stateParked
	stateWoken
)

// suspension is why a task's coroutine has yielded.
type suspension int

const (
	parking suspension = iota
	detaching
	finishing
)

// Task is a function that runs as jobs of a Loop, and can wait between them. It is a coroutine, so it reads like
// blocking code, but neither waiting nor waking involves the Go scheduler. It must call Detach before it blocks in any
// other way or computes for long. Only the function itself calls the methods, except Wake.
type Task struct {
	loop         *Loop
	work         Work
	chunk        *chunk // from which work was taken; nil once the task has waited or detached
	state        atomic.Int32
	isDetached   bool
	mayBlock     bool // set during RunDetached
	isDeferrable bool
	timer        Timer

	job    func() // runOnLoop, bound once
	resume func() (suspension, bool)
	yield  func(suspension) bool
	stop   func()
}

// startTask runs work in t, or in another task if t is nil. Until one waits, the works that follow it in taken run in
// the same task, without a switch of coroutines. It returns the task if none has waited.
func (l *Loop) startTask(t *Task, work Work, taken *chunk) (spare *Task) {
	if t == nil {
		t = l.idleTasks.take()
	}
	if t == nil {
		t = &Task{loop: l}
		t.job, t.timer = t.runOnLoop, Timer{loop: l, job: t.Wake}
		t.resume, t.stop = iter.Pull(t.runFunctions)
	}
	t.state.Store(stateRunning)
	if t.work, t.chunk, t.isDetached = work, taken, false; t.runUntilSuspended() {
		return t
	}
	return nil
}

// AdoptGoroutine returns a Task for an ordinary goroutine, whose waits then block it.
func (l *Loop) AdoptGoroutine() *Task {
	t, wakeups := &Task{loop: l, isDetached: true}, make(chan struct{}, 1)
	t.job, t.timer = func() { wakeups <- struct{}{} }, Timer{loop: l, job: t.Wake}
	t.yield = func(suspension) bool {
		if t.state.CompareAndSwap(stateRunning, stateParked) {
			<-wakeups
		}
		t.state.Swap(stateRunning)
		return true
	}
	return t
}

func (t *Task) runFunctions(yield func(suspension) bool) {
	for t.yield = yield; ; {
		for t.work.RunTask(t); t.chunk != nil; {
			next := t.chunk.takeJob(true)
			if next == nil {
				break
			}
			t.isDeferrable = false
			next.work.RunTask(t)
		}
		if t.work, t.isDeferrable = nil, false; !yield(finishing) {
			return
		}
	}
}

func (t *Task) runOnLoop() {
	t.state.Swap(stateRunning)
	t.isDetached = false
	t.continueFunction()
}

func (t *Task) continueFunction() {
	if t.runUntilSuspended() {
		t.loop.idleTasks.add(t)
	}
}

func (t *Task) runUntilSuspended() (isFinished bool) {
	reason, _ := t.resume()
	switch t.chunk = nil; {
	case reason == detaching:
		go t.continueFunction()
	case reason == parking && !t.state.CompareAndSwap(stateRunning, stateParked):
		t.loop.Post(t.job)
	}
	return reason == finishing
}

// Waker is a Task, or an object that checks a condition without one. A needless call is harmless.
type Waker interface{ Wake() }

// Wake makes a task in WaitUntil check its condition again. A needless call is harmless, also after the task has ended.
func (t *Task) Wake() {
	switch {
	case t.state.Swap(stateWoken) != stateParked:
	case t.isDeferrable:
		t.loop.postDeferrable(t.job)
	default:
		t.loop.Post(t.job)
	}
}

// WaitUntil returns true once isDone does, or false at deadline unless that is zero. Whoever changes the result of
// isDone calls Wake afterwards. A task that has had to wait continues on the loop.
func (t *Task) WaitUntil(deadline time.Time, isDone func() bool) bool {
	for !isDone() {
		switch {
		case deadline.IsZero():
			t.yield(parking)
		case time.Until(deadline) <= 0:
			return false
		default:
			t.timer.Set(deadline)
			t.yield(parking)
			t.timer.Stop()
		}
		if t.mayBlock {
			t.Detach()
		}
	}
	return true
}

// Sleep waits for duration.
func (t *Task) Sleep(duration time.Duration) {
	t.WaitUntil(time.Now().Add(duration), func() bool { return false })
}

// Yield waits for the loop's next poll, so that the jobs of other connections run first.
func (t *Task) Yield() {
	t.timer.Set(time.Now())
	t.WaitUntil(time.Time{}, t.timer.isUnset)
}

// GetLoop returns the task's loop.
func (t *Task) GetLoop() *Loop { return t.loop }

// IsDetached reports whether the task runs outside of the loop.
func (t *Task) IsDetached() bool { return t.isDetached }

// Detach continues the task on a goroutine of its own, until its next wait. That costs a thread wakeup.
func (t *Task) Detach() {
	if !t.isDetached && !t.loop.isStepped {
		t.isDetached = true
		t.yield(detaching)
	}
}

// RunDetached calls function, which may both block and wait: the task leaves the loop again after each wait.
func (t *Task) RunDetached(function func()) {
	t.Detach()
	t.mayBlock = true
	function()
	t.mayBlock = false
}

// taskPool keeps finished tasks, whose stacks have grown already. It is last in, first out, for the CPU's cache.
// A sync.Pool would drop them without ending their goroutines.
type taskPool struct {
	mutex    sync.Mutex
	tasks    []*Task
	isClosed bool
}

func (p *taskPool) take() (t *Task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.tasks); count > 0 {
		t, p.tasks = p.tasks[count-1], p.tasks[:count-1]
	}
	return t
}

func (p *taskPool) add(t *Task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.tasks) == maxIdleTasks {
		t.stop()
	} else {
		p.tasks = append(p.tasks, t)
	}
}

func (p *taskPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, t := range p.tasks {
		t.stop()
	}
	p.tasks, p.isClosed = nil, true
}
