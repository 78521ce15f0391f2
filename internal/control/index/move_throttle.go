package index

import (
	"bytes"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// While a move's change log has a backlog, its span accepts one write for this many exported changes.
	exportedChangesPerWrite = 2
	// maxThrottleDelay bounds the wait of one request, and the throttle's life after the last export.
	maxThrottleDelay = 400 * time.Millisecond
)

// moveThrottle delays the writes to a moving span, so that the copy of the change log catches up.
type moveThrottle struct {
	mutex     sync.Mutex
	span      *wire.Span
	expiresAt time.Time
	// allowedWriteCount is negative after a request with more writes than were allowed.
	allowedWriteCount int
}

func (t *moveThrottle) recordExport(span *wire.Span, chunk *wire.MoveChunk, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if chunk.IsCaughtUp || !bytes.HasPrefix(chunk.NextCursor, []byte{store.ChangePrefix}) {
		t.expiresAt, t.allowedWriteCount = time.Time{}, 0
		return
	}
	t.span, t.expiresAt = span, now.Add(maxThrottleDelay)
	t.allowedWriteCount += len(chunk.Keys) / exportedChangesPerWrite
}

// admitRequest reports whether pending may be proposed now, and if so counts its writes.
func (t *moveThrottle) admitRequest(pending *pendingCommit, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.Before(t.expiresAt) {
		return true
	}
	writeCount := 0
	for _, command := range pending.commands {
		for key := range command.IterateKeys {
			if keyspan.Contains(t.span, key) {
				writeCount += max(len(command.Increment.GetRequests()), 1) // one for each change record
			}
		}
	}
	if pending.throttleDeadline.IsZero() {
		pending.throttleDeadline = now.Add(maxThrottleDelay)
	}
	if writeCount > 0 && t.allowedWriteCount <= 0 && now.Before(pending.throttleDeadline) {
		return false
	}
	t.allowedWriteCount -= writeCount
	return true
}
