package index

import (
	"bytes"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// While a move's change log has a backlog, its span accepts one write for this many exported changes.
	exportedChangesPerWrite = 2
	// maxThrottleDelay bounds the wait of one request, whose writes to the span are then refused, and the throttle's
	// life after the last export.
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
	switch {
	case chunk.IsFinal || !bytes.HasPrefix(chunk.NextCursor, []byte{store.ChangePrefix}) || chunk.IsCaughtUp && !now.Before(t.expiresAt):
		t.expiresAt, t.allowedWriteCount = time.Time{}, 0
		return
	case chunk.IsCaughtUp: // All waiting writes at once would have to be copied while the span is frozen.
		t.allowedWriteCount = state.MaxChunkKeyCount / exportedChangesPerWrite
	default:
		t.allowedWriteCount += len(chunk.Keys) / exportedChangesPerWrite
	}
	t.span, t.expiresAt = span, now.Add(maxThrottleDelay)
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
		writeCount += t.countChanges(command)
	}
	if pending.throttleDeadline.IsZero() {
		pending.throttleDeadline = now.Add(maxThrottleDelay)
	}
	switch {
	case writeCount == 0 || t.allowedWriteCount > 0:
		t.allowedWriteCount -= writeCount
	case now.Before(pending.throttleDeadline):
		return false
	default:
		// As if the span were frozen: the gateway repeats them.
		pending.refuseCommands(wire.WriteStatus_WRITE_STATUS_NOT_OWNED, func(command *pendingCommand) bool { return t.countChanges(command) > 0 })
	}
	return true
}

// countChanges returns the number of change records that command adds.
func (t *moveThrottle) countChanges(command *pendingCommand) (count int) {
	for key := range command.IterateKeys {
		if keyspan.Contains(t.span, key) {
			count += max(len(command.Increment.GetRequests()), 1)
		}
	}
	return count
}
