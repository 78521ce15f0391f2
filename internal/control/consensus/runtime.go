package consensus

import (
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Runtime supplies time and concurrency, so that a simulation can run a Host deterministically.
type Runtime interface {
	// Now returns a time whose differences are monotonic.
	Now() time.Time
	// NewTask returns an idle task. name identifies the kind of work, such as "log" or "apply".
	NewTask(name string, run func()) Task
}

// Task runs a function in the background, never concurrently with itself.
type Task interface {
	// Schedule requests a run that starts after delay. Pending requests merge into the earliest one.
	// It never blocks and never runs the function synchronously.
	Schedule(delay time.Duration)
	// Stop discards pending requests and waits for a run in progress. The task must not call it.
	Stop()
}

// taskCanceler is an optional extension of Task that saves the wakeup for an obsolete request.
type taskCanceler interface {
	// Cancel withdraws a pending request that has a delay. The run may take place nevertheless.
	Cancel()
}

// cpuTimer is an optional extension of Runtime.
type cpuTimer interface {
	// ReadCPUTime returns the CPU time of the process, and the number of cores that it may use.
	ReadCPUTime() (cpuTime time.Duration, coreCount int)
}

// SystemRuntime runs each task on its own goroutine.
type SystemRuntime struct{}

// Now returns time.Now.
func (SystemRuntime) Now() time.Time { return time.Now() }

// ReadCPUTime implements cpuTimer.
func (SystemRuntime) ReadCPUTime() (cpuTime time.Duration, coreCount int) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), min(runtime.GOMAXPROCS(0), runtime.NumCPU())
}

// NewTask starts the task's goroutine.
func (SystemRuntime) NewTask(_ string, run func()) Task {
	task := &goroutineTask{timer: time.NewTimer(time.Hour), wakeup: make(chan struct{}, 1), done: make(chan struct{})}
	task.timer.Stop()
	go task.serve(run)
	return task
}

type goroutineTask struct {
	timer  *time.Timer
	wakeup chan struct{}
	done   chan struct{}

	mutex     sync.Mutex
	deadline  time.Time // when the timer fires; zero if it is not set
	isStopped bool
}

func (t *goroutineTask) serve(run func()) {
	defer close(t.done)
	for {
		select {
		case <-t.wakeup:
		case <-t.timer.C:
		}
		t.mutex.Lock()
		t.stopTimer()
		isStopped := t.isStopped
		t.mutex.Unlock()
		if isStopped {
			return
		}
		run()
	}
}

func (t *goroutineTask) Schedule(delay time.Duration) {
	if delay <= 0 {
		select {
		case t.wakeup <- struct{}{}:
		default:
		}
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if deadline := time.Now().Add(delay); t.deadline.IsZero() || deadline.Before(t.deadline) {
		t.deadline = deadline
		t.timer.Reset(delay)
	}
}

func (t *goroutineTask) Cancel() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stopTimer()
}

func (t *goroutineTask) stopTimer() {
	if !t.deadline.IsZero() {
		t.timer.Stop()
		t.deadline = time.Time{}
	}
}

func (t *goroutineTask) Stop() {
	t.mutex.Lock()
	t.isStopped = true
	t.mutex.Unlock()
	t.Schedule(0)
	<-t.done
}
