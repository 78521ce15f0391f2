package storageclient

import (
	"sync"
	"time"
)

// A fetch needs no hedge budget to leave a connection that has answered nothing for this long.
const silenceTimeout = 3 * time.Second

type fetchBacklog struct {
	callCount int
	// startedAt approximates the start of the oldest unanswered call, because a connection answers roughly in order.
	startedAt time.Time
	// silentSince is the last answer, or the start of a call on an idle connection.
	silentSince time.Time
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
		backlog.startedAt, backlog.silentSince = now, now
	}
	f.backlogs[key] = backlog
}

func (f *fetchBacklogs) recordResult(key connectionKey, startedAt, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	backlog := f.backlogs[key]
	if backlog.callCount--; startedAt.After(backlog.startedAt) {
		backlog.startedAt = startedAt
	}
	backlog.silentSince = now
	f.backlogs[key] = backlog
}

func (f *fetchBacklogs) getBacklog(key connectionKey) fetchBacklog {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.backlogs[key]
}

// exceedsDelay reports whether a call has been unanswered for longer than delay.
func (b fetchBacklog) exceedsDelay(delay time.Duration) bool {
	return b.callCount > 0 && time.Since(b.startedAt) > delay
}

func (b fetchBacklog) isSilent() bool {
	return b.callCount > 0 && time.Since(b.silentSince) > silenceTimeout
}
