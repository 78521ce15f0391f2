package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	tableSuffix   = ".sst"
	scanStepBytes = 1 << 20
)

// scrubScan verifies every file of a store, and then hashes the state machine's records as of one log index.
// The files come first and bypass the database, in which a failed read would stop the replica at once.
type scrubScan struct {
	index        uint64
	startedAt    time.Time
	isUrgent     bool
	isComparison bool
	store        *Store // holds one reference
	view         *pebble.Snapshot
	fs           vfs.FS
	audit        RecordAudit // may be nil
	checkedKinds []byte

	// isSummed selects the digest of feature level 3, a sum over the records, so that workers can share them.
	isSummed    bool
	workerCount int

	hasListedTables bool
	tablePaths      []string      // not yet verified
	parts           []*recordPart // not yet hashed
	// The digest, once parts is empty.
	hash, primaryHash uint64
}

// newScrubScan requires that index is the last entry applied to store.
func newScrubScan(store *Store, fs vfs.FS, index uint64, isUrgent bool) *scrubScan {
	store.Retain()
	return &scrubScan{index: index, isUrgent: isUrgent, store: store, view: store.DB.NewSnapshot(), fs: fs, workerCount: 1}
}

// close accepts a nil receiver.
func (s *scrubScan) close() {
	if s != nil {
		_ = s.view.Close() // It never fails.
		s.store.Release()
	}
}

// runStep verifies the MANIFEST, or has each worker verify one table or hash about scanStepBytes.
func (s *scrubScan) runStep(throttle *pace.Throttle) (byteCount int64, isDone bool, err error) {
	switch {
	case !s.hasListedTables:
		s.hasListedTables = true
		s.tablePaths, err = s.store.listTablePaths()
		return 0, false, errors.Join(err, s.divideRecords(), s.store.manifest.Load().verifyRecords(s.fs))
	case len(s.tablePaths) > 0:
		paths := s.tablePaths[:min(len(s.tablePaths), s.workerCount)]
		s.tablePaths = s.tablePaths[len(paths):]
		byteCount, err = runWorkers(throttle, paths, func(path string, work *pace.Work) (int64, error) {
			byteCount, err := s.verifyTable(path, work)
			if err != nil {
				err = fmt.Errorf("table=%s: %w", path, err)
			}
			return byteCount, err
		})
		return byteCount, false, err
	default:
		if byteCount, err = s.hashParts(throttle); len(s.parts) == 0 && err == nil {
			// A wrong record that has been overwritten leaves a wrong sum, which the receiver of a snapshot would refuse.
			_, _, err = verifyChecksum(s.view, s.checkedKinds)
		}
		return byteCount, len(s.parts) == 0, err
	}
}

// runWorkers processes all jobs concurrently, and returns the sum of their results.
func runWorkers[Job any](throttle *pace.Throttle, jobs []Job, process func(Job, *pace.Work) (int64, error)) (int64, error) {
	var workers sync.WaitGroup
	var totalBytes atomic.Int64
	errs := make([]error, len(jobs))
	for index, job := range jobs {
		workers.Go(func() {
			throttle.Run(func(work *pace.Work) {
				var byteCount int64
				byteCount, errs[index] = process(job, work)
				totalBytes.Add(byteCount)
			})
		})
	}
	workers.Wait()
	return totalBytes.Load(), errors.Join(errs...)
}

func (s *Store) listTablePaths() (paths []string, err error) {
	levels, err := s.DB.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.tables.PathJoin(s.path, table.BackingSSTNum.String()+tableSuffix))
	}
	return paths, err
}

func (s *scrubScan) verifyTable(path string, work *pace.Work) (byteCount int64, err error) {
	file, err := s.store.tables.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if paths, listErr := s.store.listTablePaths(); !slices.Contains(paths, path) {
			return 0, listErr // A compaction has replaced the table.
		}
	}
	if err != nil {
		return 0, err
	}
	if !s.isComparison {
		fileutil.DropCachedPages(file)
	}
	buffered := &sequentialReader{File: file, work: work}
	readable, err := sstable.NewSimpleReadable(buffered)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.store.options.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	if err = reader.ValidateBlockChecksums(); err == nil {
		err = s.store.tables.addMissingChecksums(path, buffered, readable.Size())
	}
	return readable.Size(), errors.Join(err, reader.Close())
}

// sequentialReader turns the reads of a table's blocks, which mostly follow each other, into a few large ones.
type sequentialReader struct {
	vfs.File
	work   *pace.Work
	buffer []byte
	offset int64 // of buffer
}

func (r *sequentialReader) ReadAt(data []byte, offset int64) (int, error) {
	r.work.CountStep()
	if offset < r.offset || offset+int64(len(data)) > r.offset+int64(len(r.buffer)) {
		info, err := r.Stat()
		if err != nil {
			return 0, err
		}
		byteCount := max(len(data), int(min(tableBufferBytes, info.Size()-offset)))
		r.buffer, r.offset = slices.Grow(r.buffer[:0], byteCount)[:byteCount], offset
		if count, err := r.File.ReadAt(r.buffer, offset); count < byteCount {
			r.buffer = nil
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return copy(data, r.buffer[offset-r.offset:]), nil
}
