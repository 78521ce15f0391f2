package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// scratchDatabase is a temporary database. Its writes fail on a full disk, where Pebble's would wait without limit.
type scratchDatabase struct {
	directory string
	database  *pebble.DB
	// failure ends with the first error of a flush or a compaction.
	failure context.Context
	// writeLock is shared by the writes in progress.
	writeLock sync.RWMutex
}

type quietLogger struct {
	pebble.Logger
	directory string
}

func (quietLogger) Infof(string, ...any) {}

func (l quietLogger) Fatalf(format string, values ...any) {
	_ = os.RemoveAll(l.directory)
	l.Logger.Fatalf("scratch directory %s: %s", l.directory, fmt.Sprintf(format, values...))
}

func openScratchDatabase(parentDirectory string) (*scratchDatabase, error) {
	directory, err := os.MkdirTemp(parentDirectory, "certkv-backup-index-")
	if err != nil {
		return nil, err
	}
	failure, reportFailure := context.WithCancelCause(context.Background())
	options := &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20, Logger: quietLogger{pebble.DefaultLogger, directory}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		reportFailure(fmt.Errorf("write the index of values, which needs 200 bytes per value in --scratch-dir: %w", err))
	}}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratchDatabase{directory: directory, database: database, failure: failure}, nil
}

func (s *scratchDatabase) close() {
	if s.writeLock.TryLock() { // Close would wait for a stalled write.
		_ = s.database.Close() // Its content is discarded.
	}
	_ = os.RemoveAll(s.directory)
}

// runWrite abandons write once the database has failed.
func (s *scratchDatabase) runWrite(write func() error) error {
	if err := context.Cause(s.failure); err != nil {
		return err
	}
	result := make(chan error, 1)
	s.writeLock.RLock()
	go func() {
		err := write()
		s.writeLock.RUnlock()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-s.failure.Done():
		return context.Cause(s.failure)
	}
}

// commitBatch also closes batch.
func (s *scratchDatabase) commitBatch(batch *pebble.Batch) error {
	return s.runWrite(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

func (s *scratchDatabase) flushMemtable() error {
	var flushed <-chan struct{}
	if err := s.runWrite(func() (err error) {
		flushed, err = s.database.AsyncFlush()
		return err
	}); err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-s.failure.Done():
	}
	return context.Cause(s.failure)
}
