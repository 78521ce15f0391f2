package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

const (
	// maxLogFiles is the number of log files above which all groups flush and write a checkpoint.
	maxLogFiles       = 4
	diskRetryInterval = 500 * time.Millisecond
	maxRetainedBuffer = 4 << 20
)

// logBatch is the content of one sync.
type logBatch struct {
	frame          []byte
	queuedAt       time.Time // of the first record
	completions    []func()  // run under Host.mutex once frame is durable
	truncateBefore uint64    // a log file whose predecessors frame makes obsolete, or 0
}

// logWriter is the state of the host's group commit. Its lock precedes Host.mutex.
type logWriter struct {
	mutex   sync.Mutex
	wal     *wal.Log
	writing logBatch                   // stays set after an error, and is then written again
	attempt atomic.Pointer[logAttempt] // nil after a successful append
}

// openLog replays the write-ahead log into h.dormant. A damaged log is set aside with all stores.
func (h *Host) openLog() error {
	path := h.directory.join(logDirectoryName)
	open := func() (err error) {
		if err := h.directory.makeDirectory(path); err != nil {
			return err
		}
		h.dormant = map[uint32]*logRecord{}
		h.writer.wal, err = wal.Open(wal.Options{
			FS: h.options.FS, Directory: path, FileBytes: h.options.LogFileBytes,
			Owner: fmt.Sprintf("cluster_id=%s node_id=%d", h.options.ClusterID, h.options.NodeID),
		}, func(frame []byte) error { return replayFrame(h.dormant, frame) })
		return err
	}
	err := open()
	if !errors.Is(err, wal.ErrDamaged) {
		return err
	}
	h.options.Logger.Error("setting aside the damaged log; all replicas start empty", "error", err)
	h.metrics.damage.Inc()
	if err := h.directory.setAside(path, logDirectoryName); err != nil {
		return err
	}
	return open()
}

// enqueueRecord adds record to the next sync. onDurable may be nil. The caller holds h.mutex.
func (h *Host) enqueueRecord(record *logRecord, onDurable func()) {
	if len(h.queued.frame) == 0 {
		h.queued.queuedAt = h.options.Runtime.Now()
		h.logTask.Schedule(0)
	}
	h.queued.frame = record.appendTo(h.queued.frame)
	if onDurable != nil {
		h.queued.completions = append(h.queued.completions, onDurable)
	}
}

// runLogTask syncs the queued records. After an error the host behaves as if its disk had stalled,
// so it gives up leadership, and it recovers by itself when space is freed.
func (h *Host) runLogTask() {
	if err := h.syncLog(); err != nil {
		h.options.Logger.Error("writing the log failed", "error", err)
	}
}

// syncLog returns nil once all queued records are durable. The caller must not hold h.mutex.
func (h *Host) syncLog() error {
	for {
		isRetry, err := h.writeBatch()
		if err != nil {
			h.logTask.Schedule(diskRetryInterval)
		}
		if err != nil || !isRetry {
			return err
		}
	}
}

func (h *Host) writeBatch() (isRetry bool, err error) {
	w := &h.writer
	w.mutex.Lock()
	isRetry = len(w.writing.frame) > 0
	if !isRetry {
		h.mutex.Lock()
		w.writing, h.queued = h.queued, w.writing
		h.mutex.Unlock()
	}
	if len(w.writing.frame) == 0 {
		w.mutex.Unlock()
		return false, nil
	}
	if err := h.appendBatch(); err != nil {
		w.mutex.Unlock()
		return isRetry, err
	}
	h.mutex.Lock()
	h.logSequence = w.wal.LastSequence()
	now := h.options.Runtime.Now()
	h.slowness.RecordSync(now.Sub(w.writing.queuedAt), now)
	if w.wal.FileCount() > maxLogFiles {
		h.startTruncation()
	}
	for _, complete := range w.writing.completions {
		complete()
	}
	if w.writing.truncateBefore != 0 {
		h.isTruncating = false
	}
	clear(w.writing.completions)
	w.writing = logBatch{frame: recycleBuffer(w.writing.frame), completions: w.writing.completions[:0]}
	w.mutex.Unlock()
	h.unlock()
	return isRetry, nil
}

func (h *Host) appendBatch() error {
	w := &h.writer
	if err := h.Err(); errors.Is(err, wal.ErrUnlinked) {
		return err
	}
	start := h.options.Runtime.Now()
	if err := errors.Join(w.appendFrame(start), h.checkLogFile()); err != nil {
		return err
	}
	h.metrics.syncSeconds.Observe(h.options.Runtime.Now().Sub(start).Seconds())
	h.metrics.logBytes.Add(float64(len(w.writing.frame)))
	if err := w.wal.TruncateBefore(w.writing.truncateBefore); err != nil {
		h.options.Logger.Error("truncating the log failed", "error", err)
	}
	return nil
}

// CheckDirectory fails the host if its directory was removed or replaced. Every write of the log does the same
// before it counts as durable, so only an idle host needs the call.
func (h *Host) CheckDirectory() {
	h.writer.mutex.Lock()
	defer h.writer.mutex.Unlock()
	_ = h.checkLogFile() // Err returns it.
}

func (h *Host) checkLogFile() error {
	err := h.writer.wal.CheckFile()
	if err != nil {
		h.fail(err)
	}
	return err
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBuffer {
		return nil
	}
	return buffer[:0]
}

// startTruncation runs under Host.mutex.
func (h *Host) startTruncation() {
	if !h.isTruncating {
		h.isTruncating = true
		h.checkpointTask.Schedule(0)
	}
}

// runCheckpointTask makes the old log files obsolete: it flushes every store, and writes the little
// that remains of each group's log again. An idle group therefore pins no file.
func (h *Host) runCheckpointTask() {
	flushed := map[*Store]protocol.Position{}
	for _, r := range h.listRunning() {
		if store := r.retainStore(); store != nil {
			if position, err := store.flush(h.closing); err == nil {
				flushed[store] = position
			}
			store.Release()
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var records []*logRecord
	for _, r := range h.listRunning() {
		position, isFlushed := flushed[r.store]
		log, isRetained := r.node.CopyLogAfter(position)
		if !isFlushed || !isRetained {
			h.checkpointTask.Schedule(h.options.TickInterval)
			return
		}
		records = append(records, r.makeCheckpoint(log))
	}
	for _, groupID := range slices.Sorted(maps.Keys(h.dormant)) {
		records = append(records, h.dormant[groupID])
	}
	for _, record := range records {
		h.enqueueRecord(record, nil)
	}
	h.queued.truncateBefore = h.logSequence
}
