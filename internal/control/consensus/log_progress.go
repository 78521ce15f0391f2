package consensus

import (
	"fmt"
	"time"
)

const logStallTimeout = 3 * time.Second

// logAttempt is an append to the log that is in progress or has failed. It is immutable.
type logAttempt struct {
	startedAt time.Time
	err       error
}

// CheckLogProgress returns an error while the last append to the log has failed or hangs. It takes no lock.
func (h *Host) CheckLogProgress() error {
	switch attempt := h.writer.attempt.Load(); {
	case attempt == nil:
	case attempt.err != nil:
		return fmt.Errorf("writing the log failed: %w", attempt.err)
	case h.options.Runtime.Now().Sub(attempt.startedAt) > logStallTimeout:
		return fmt.Errorf("a write of the log has been pending for over %s", logStallTimeout)
	}
	return nil
}

// appendFrame keeps the error of the previous attempt visible until one succeeds.
func (w *logWriter) appendFrame(now time.Time) error {
	w.attempt.CompareAndSwap(nil, &logAttempt{startedAt: now})
	if err := w.wal.Append(w.writing.frame); err != nil {
		w.attempt.Store(&logAttempt{err: err})
		return err
	}
	w.attempt.Store(nil)
	return nil
}
