package httpserver

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// waitingTasks are those in WaitForEvent.
type waitingTasks struct {
	mutex sync.Mutex
	tasks map[*eventloop.Task]struct{}
}

func (w *waitingTasks) addTask(task *eventloop.Task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.tasks == nil {
		w.tasks = map[*eventloop.Task]struct{}{}
	}
	w.tasks[task] = struct{}{}
}

func (w *waitingTasks) removeTask(task *eventloop.Task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.tasks, task)
}

func (w *waitingTasks) wakeAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for task := range w.tasks {
		task.Wake()
	}
}

// WaitForEvent is for a request that may wait for minutes. It reports whether hasHappened before deadline, while the server
// and the client's input went on. Whoever changes the result of hasHappened wakes Task.
func (e *Exchange) WaitForEvent(deadline time.Time, hasHappened func() bool) bool {
	e.server.waiting.addTask(e.Task)
	defer e.server.waiting.removeTask(e.Task)
	if e.streamed != nil {
		defer e.streamed.RestoreMemory(e.Task, e.streamed.ReleaseMemory())
	}
	isInterrupted := false
	return e.Task.WaitUntil(deadline, func() bool {
		isInterrupted = e.server.isDraining.Load() || e.HasInputEnded(e.Task)
		return isInterrupted || hasHappened()
	}) && !isInterrupted
}
