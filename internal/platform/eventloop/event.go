package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

// Event is a flag for which tasks wait. Its zero value is not set.
type Event struct {
	isSet atomic.Bool

	mutex        sync.Mutex
	firstWaiter  *Task // saves most events an allocation
	otherWaiters []*Task
}

// Set ends all waits, now and until Reset.
func (e *Event) Set() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSet.Store(true)
	if e.firstWaiter != nil {
		e.firstWaiter.Wake()
	}
	for _, waiter := range e.otherWaiters {
		waiter.Wake()
	}
	e.firstWaiter, e.otherWaiters = nil, nil
}

// IsSet does not wait.
func (e *Event) IsSet() bool { return e.isSet.Load() }

// Reset clears an event for which no task waits.
func (e *Event) Reset() { e.isSet.Store(false) }

// Wait returns once the event is set.
func (e *Event) Wait(task *Task) { e.WaitUntil(task, time.Time{}) }

// WaitUntil reports whether the event was set before deadline.
func (e *Event) WaitUntil(task *Task, deadline time.Time) bool {
	e.mutex.Lock()
	switch {
	case e.isSet.Load():
	case e.firstWaiter == nil || e.firstWaiter == task:
		e.firstWaiter = task
	default:
		e.otherWaiters = append(e.otherWaiters, task)
	}
	e.mutex.Unlock()
	return task.WaitUntil(deadline, e.isSet.Load)
}
