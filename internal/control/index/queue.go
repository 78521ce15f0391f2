package index

import (
	"sync"
)

// closableQueue holds requests that must each be run or failed. Its owner may guard further fields with mutex.
type closableQueue[T any] struct {
	mutex    sync.Mutex
	queue    []T
	isClosed bool
}

// closeQueue passes each queued request to enqueue again, which fails it because the queue is closed.
func (q *closableQueue[T]) closeQueue(enqueue func(T)) {
	q.mutex.Lock()
	discarded := q.queue
	q.queue, q.isClosed = nil, true
	q.mutex.Unlock()
	for _, request := range discarded {
		enqueue(request)
	}
}
