package storageclient

import (
	"sync"
	"time"
)

type fetchBacklog struct {
	callCount int
	// startedAt approximates the start of the oldest unanswered call, because a connection answers roughly in order.
	startedAt time.Time
}

// fetchBacklogs finds the nodes that answer every fetch, but late. Hedges alone cannot relieve such a node: it still gets
// every fetch, and their budget may be less than its share.
type fetchBacklogs struct {
	mutex    sync.Mutex
	backlogs map[connectionKey]fetchBacklog
}

func (f *fetchBacklogs) recordRequest(key connectionKey, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlogs == nil {
		f.backlogs = map[connectionKey]fetchBacklog{}
	}
	backlog := f.backlogs[key]
	if backlog.callCount++; backlog.callCount == 1 {
		backlog.startedAt = now
	}
	f.backlogs[key] = backlog
}

func (f *fetchBacklogs) recordResult(key connectionKey, startedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	backlog := f.backlogs[key]
	if backlog.callCount--; startedAt.After(backlog.startedAt) {
		backlog.startedAt = startedAt
	}
	f.backlogs[key] = backlog
}

// exceedsDelay reports whether a call has been unanswered for longer than delay.
func (f *fetchBacklogs) exceedsDelay(key connectionKey, delay time.Duration) bool {
	f.mutex.Lock()
	backlog := f.backlogs[key]
	f.mutex.Unlock()
	return backlog.callCount > 0 && time.Since(backlog.startedAt) > delay
}
