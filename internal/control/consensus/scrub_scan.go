package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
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
	isUrgent     bool
	store        *Store // holds one reference
	view         *pebble.Snapshot
	fs           vfs.FS
	audit        RecordAudit // may be nil
	checkedKinds []byte

	hasListedTables bool
	tablePaths      []string // not yet verified
	nextKey         []byte
	hash            *xxhash.Digest
	primaryHash     *xxhash.Digest
	buffer          []byte
	primaryBuffer   []byte
}

// newScrubScan requires that index is the last entry applied to store.
func newScrubScan(store *Store, fs vfs.FS, index uint64, isUrgent bool) *scrubScan {
	store.Retain()
	return &scrubScan{
		index: index, isUrgent: isUrgent, store: store, view: store.DB.NewSnapshot(), fs: fs,
		nextKey: []byte{ReservedKeyPrefix + 1}, hash: xxhash.New(), primaryHash: xxhash.New(),
	}
}

// close accepts a nil receiver.
func (s *scrubScan) close() {
	if s != nil {
		_ = s.view.Close() // It never fails.
		s.store.Release()
	}
}

// runStep verifies the MANIFEST or one table, or hashes about scanStepBytes.
func (s *scrubScan) runStep(throttle *pace.Throttle) (byteCount int64, isDone bool, err error) {
	switch {
	case !s.hasListedTables:
		s.hasListedTables = true
		s.tablePaths, err = s.store.listTablePaths()
		return 0, false, errors.Join(err, s.store.manifest.Load().verifyRecords(s.fs))
	case len(s.tablePaths) > 0:
		path := s.tablePaths[0]
		s.tablePaths = s.tablePaths[1:]
		throttle.Run(func(work *pace.Work) { byteCount, err = s.verifyTable(path, work) })
		if err != nil {
			err = fmt.Errorf("table=%s: %w", path, err)
		}
		return byteCount, false, err
	default:
		throttle.Run(func(work *pace.Work) { byteCount, isDone, err = s.hashRecords(work) })
		if isDone && err == nil {
			// A wrong record that has been overwritten leaves a wrong sum, which the receiver of a snapshot would refuse.
			_, _, err = verifyChecksum(s.view, s.checkedKinds)
		}
		return byteCount, isDone, err
	}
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
	fileutil.DropCachedPages(file)
	readable, err := sstable.NewSimpleReadable(throttledReader{file, work})
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.store.options.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	if err = reader.ValidateBlockChecksums(); err == nil {
		err = s.store.tables.addMissingChecksums(path, throttledReader{file, work}, readable.Size())
	}
	return readable.Size(), errors.Join(err, reader.Close())
}

// hashRecords opens an iterator per step, because an open one pins memtables and obsolete tables.
func (s *scrubScan) hashRecords(work *pace.Work) (byteCount int64, isDone bool, err error) {
	iterator, err := s.view.NewIter(&pebble.IterOptions{LowerBound: s.nextKey})
	if err != nil {
		return 0, false, err
	}
	iterator.First()
	s.buffer, err = appendRecords(s.buffer[:0], iterator, scanStepBytes, work)
	_, _ = s.hash.Write(s.buffer) // It never fails.
	_, _ = s.primaryHash.Write(s.auditRecords(s.buffer))
	if isDone = !iterator.Valid(); !isDone {
		s.nextKey = slices.Clone(iterator.Key())
	}
	return int64(len(s.buffer)), isDone, errors.Join(err, iterator.Close())
}

// auditRecords returns the primary ones of encoded records.
func (s *scrubScan) auditRecords(encoded []byte) []byte {
	if s.audit == nil {
		return encoded
	}
	s.primaryBuffer = s.primaryBuffer[:0]
	for records := protocol.NewDecoder(encoded); records.HasMore(); {
		if key, value := records.ReadBytes(), records.ReadBytes(); !s.audit.AddRecord(key, value) {
			s.primaryBuffer = protocol.AppendBytes(protocol.AppendBytes(s.primaryBuffer, key), value)
		}
	}
	return s.primaryBuffer
}

// appendRecords appends keys and values from the position of iterator, until data has targetBytes.
func appendRecords(data []byte, iterator *pebble.Iterator, targetBytes int, work *pace.Work) ([]byte, error) {
	for ; iterator.Valid() && len(data) < targetBytes; iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		data = protocol.AppendBytes(protocol.AppendBytes(data, iterator.Key()), value)
		work.CountStep()
	}
	return data, iterator.Error()
}

type throttledReader struct {
	vfs.File
	work *pace.Work
}

func (r throttledReader) ReadAt(data []byte, offset int64) (int, error) {
	r.work.CountStep()
	return r.File.ReadAt(data, offset)
}
