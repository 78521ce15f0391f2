package segment

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// record is a body on its way into a segment.
type record struct {
	Body
	relocated bool // copied by compaction, and so indexed only if the body has not been deleted since
}

// commitGroup holds the records of the calls that share one commit. Its size is bounded by those
// calls, which block and own the data.
type commitGroup struct {
	records   []record
	callCount int
	done      chan struct{}
	err       error
}

type commitQueue struct {
	mutex     sync.Mutex
	pending   *commitGroup
	syncCount atomic.Int64
}

// Put returns nil only when every body is durable. After an error, some may have been stored.
// A duplicate replaces the stored copy, which Compact frees. It takes the path of a new body, because the latency
// would otherwise show what other tenants store. Concurrent calls share a group commit. Put does not retain
// bodies or their data.
func (s *Store) Put(bodies []Body) error { return s.putBodies(bodies, diskqueue.Bulk) }

// PutForRepair is Put behind the tenants' requests.
func (s *Store) PutForRepair(bodies []Body) error { return s.putBodies(bodies, diskqueue.Background) }

func (s *Store) putBodies(bodies []Body, class diskqueue.Class) error {
	for _, value := range bodies {
		if len(value.Data) > body.MaxSize {
			return fmt.Errorf("body %s is %d bytes, expected at most %d", value.StorageID, len(value.Data), body.MaxSize)
		}
	}
	s.writeBarrier.RLock()
	defer s.writeBarrier.RUnlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	if len(bodies) > 0 {
		s.writes.startedCount.Add(1)
		defer s.writes.finishedCount.Add(1)
	}
	records := make([]record, 0, len(bodies))
	for _, value := range bodies {
		if value.file == nil && len(value.Data) < s.options.LargeBodyBytes {
			records = append(records, record{Body: value})
		} else if err := s.putLargeBody(value, class); err != nil {
			return err
		}
	}
	if class == diskqueue.Background {
		return s.putRecords(records, s.commitBackgroundRecords)
	}
	return s.putRecords(records, s.commitUrgentRecords)
}

func (s *Store) putRecords(records []record, commit func([]record) error) error {
	if len(records) == 0 {
		return nil
	}
	var recordBytes int64
	for _, next := range records {
		recordBytes += int64(len(next.Data)) + recordOverhead
	}
	if err := s.reserveSpace(recordBytes); err != nil {
		return err
	}
	defer s.releaseSpace(recordBytes)
	return commit(records)
}

func (s *Store) commitUrgentRecords(records []record) error {
	s.disk.RecordUrgent()
	return s.commitRecords(records)
}

// commitBackgroundRecords commits one slice at a time, because the tenants' small puts wait for the same writes.
func (s *Store) commitBackgroundRecords(records []record) error {
	for len(records) > 0 {
		count, byteCount := 0, 0
		for limit := s.disk.GetSliceBytes(); count < len(records) && byteCount < limit; count++ {
			byteCount += len(records[count].Data) + recordOverhead
		}
		if err := s.disk.Run(diskqueue.Background, byteCount, func() error { return s.commitRecords(records[:count]) }); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

// commitRecords makes records durable and indexes them. The first caller of a group waits for the
// previous commit and then performs the commit for all who joined meanwhile.
func (s *Store) commitRecords(records []record) error {
	queue := &s.commits
	queue.mutex.Lock()
	if queue.pending == nil {
		queue.pending = &commitGroup{done: make(chan struct{})}
	}
	group := queue.pending
	group.records = append(group.records, records...)
	group.callCount++
	isLeader := group.callCount == 1
	queue.mutex.Unlock()
	if !isLeader {
		<-group.done
		return group.err
	}

	s.writerMutex.Lock()
	queue.mutex.Lock()
	queue.pending = nil
	queue.mutex.Unlock()
	group.err = s.appendRecords(group.records)
	s.writerMutex.Unlock()
	close(group.done)
	return group.err
}

func (s *Store) createFile(name string) (vfs.File, error) {
	if err := s.checkDirectory(); err != nil {
		return nil, err
	}
	file, err := s.options.FS.Create(s.getPath(name), writeCategory)
	if err != nil {
		return nil, s.classifyWriteError("create "+name, err)
	}
	return file, nil
}

// createFileAtomically returns nil when name is durable. name never refers to incomplete content.
func (s *Store) createFileAtomically(name string, content []byte) error {
	file, err := s.createFile(name + temporarySuffix)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return s.commitTemporaryFile(file, name, err)
}

// commitTemporaryFile closes file, and makes it durable as name unless writeErr is set.
func (s *Store) commitTemporaryFile(file vfs.File, name string, writeErr error) (err error) {
	temporaryName := name + temporarySuffix
	defer func() {
		_ = file.Close() // The fsync has reported any write error.
		if err != nil {
			_ = s.removeFile(temporaryName) // Open removes it otherwise.
		}
	}()
	if writeErr != nil {
		return s.classifyWriteError("write "+temporaryName, writeErr)
	}
	if err := file.SyncData(); err != nil {
		return s.failDisk("fsync "+temporaryName, err)
	}
	if err := s.options.FS.Rename(s.getPath(temporaryName), s.getPath(name)); err != nil {
		return s.classifyWriteError("rename "+temporaryName, err)
	}
	return s.syncDirectory()
}

// syncDirectory opens its own descriptor, because Linux reports a writeback error once per
// descriptor and concurrent callers must all see it.
func (s *Store) syncDirectory() error {
	directory, err := s.options.FS.OpenDir(s.options.Directory)
	if err != nil {
		return s.classifyWriteError("open directory", err)
	}
	defer directory.Close()
	if err := directory.Sync(); err != nil {
		return s.failDisk("fsync directory", err)
	}
	return s.checkWritable()
}
