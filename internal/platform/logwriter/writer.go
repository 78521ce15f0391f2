// Package logwriter keeps a log's destination, such as a pipe that nobody reads, from blocking the process.
package logwriter

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	writeTimeout   = 100 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer takes JSON log records. While its destination keeps up, Write returns after the record is written, so a crash
// loses none. Otherwise it queues maxQueuedBytes, drops further records, and logs their number afterwards.
type Writer struct {
	destination io.Writer

	mutex        sync.Mutex
	queue        []byte
	droppedCount int
	// flushed is closed once the queue is written, and nil while nothing is. Nobody waits for it after deadline.
	flushed  chan struct{}
	deadline time.Time
}

// New returns a Writer to destination.
func New(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write never fails.
func (w *Writer) Write(record []byte) (int, error) {
	flushed, deadline := w.queueRecord(record)
	if timeout := time.Until(deadline); timeout > 0 {
		select {
		case <-flushed:
		case <-time.After(timeout):
		}
	}
	return len(record), nil
}

// Flush waits until the queue is written, or for timeout.
func (w *Writer) Flush(timeout time.Duration) {
	flushed, _ := w.queueRecord(nil)
	select {
	case <-flushed:
	case <-time.After(timeout):
	}
}

func (w *Writer) queueRecord(record []byte) (flushed <-chan struct{}, deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) < maxQueuedBytes {
		w.queue = append(w.queue, record...)
	} else {
		w.droppedCount++
	}
	if w.flushed == nil {
		w.flushed, w.deadline = make(chan struct{}), time.Now().Add(writeTimeout)
		go w.writeQueue()
	}
	return w.flushed, w.deadline
}

func (w *Writer) writeQueue() {
	for records, droppedCount := w.takeQueue(); len(records) > 0; records, droppedCount = w.takeQueue() {
		_, _ = w.destination.Write(records) // A failure cannot be logged.
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(w.destination, nil)).Warn("dropped log records while the output was blocked", "count", droppedCount)
		}
	}
}

// takeQueue ends the flush if the queue is empty.
func (w *Writer) takeQueue() (records []byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records, droppedCount, w.queue, w.droppedCount = w.queue, w.droppedCount, nil, 0
	if len(records) == 0 {
		close(w.flushed)
		w.flushed = nil
	}
	return records, droppedCount
}
