package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// lockedBatchSize bounds the entries or buckets that List and Delete handle per lock acquisition.
const lockedBatchSize = 2048

// segmentUsage is the space accounting of one segment.
type segmentUsage struct {
	fileBytes       int64
	spareBytes      int64 // zeros ahead of the records of the active segment
	liveCount       int64
	liveBytes       int64
	unreadableCount int64 // a part of liveCount
	// punchedLiveCount is liveCount at the last punchGarbage.
	punchedLiveCount int64
	inode            inode
	sealed           bool // a sealed segment never gains a live copy, unless it is partial
	damaged          bool // it holds a corrupt copy, which a restart would index again, or its file has changed
	hasDeadRecord    bool // a record is not in the index, or is incomplete
	partialUsage
}

// Store is the body storage of one node.
//
// A copy enters the index only after its fsync. Among the copies of a body in segments the index
// holds the one appended last, both while running and after recovery.
//
// The lock order is compactionMutex, writeBarrier, writerMutex, mutex.
type Store struct {
	options       Options
	identity      identity
	directoryLock io.Closer
	fixedFiles    map[string]inode // the lock and the marker; constant after Open
	directIO      bool             // the filesystem supports O_DIRECT
	files         fileCache        // of segments
	largeFiles    fileCache
	disk          diskqueue.Scheduler
	treeBuilds    treeBuilds
	markers       damageMarkers
	writes        writeMonitor
	reads         readMonitor

	fileSelection   fileSelection
	waveMutex       sync.Mutex // held by ReadBatch while it has reads in progress
	compactionMutex sync.Mutex
	hasReserve      bool // guarded by compactionMutex
	oldFooters      oldFooters
	writeBarrier    sync.RWMutex // shared by whatever changes the directory, exclusive in Close
	commits         commitQueue
	space           spaceBudget

	writerMutex sync.Mutex
	active      *segmentWriter // nil until the next append
	hasPrefixes bool           // the marker has prefixFormatVersion

	mutex       sync.RWMutex
	index       *index
	segments    map[uint32]*segmentUsage
	largeCopies map[uint32]entry // by file id
	// replacedCopies still have their files. A removal during the put would delay its receipt.
	replacedCopies []entry
	unreadable     map[body.StorageID]bool
	lastFileID     uint32
	counters       Stats
	closed         bool
}

// Size returns the size of a durable copy, without reading the disk.
func (s *Store) Size(id body.StorageID) (size int, found bool) {
	stored, err := s.findCopy(id)
	return int(stored.size), err == nil
}

// Has reports whether the store has a durable copy whose last read did not fail. It does not read the disk.
func (s *Store) Has(id body.StorageID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, found := s.index.getLocation(id)
	return found && !s.unreadable[id]
}

func (s *Store) findCopy(id body.StorageID) (entry, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.closed {
		return entry{}, ErrClosed
	}
	current, found := s.index.getLocation(id)
	if !found {
		return entry{}, ErrNotFound
	}
	return entry{id, current}, nil
}

// Delete removes the copies that exist and returns their number. It does not fsync.
func (s *Store) Delete(ids []body.StorageID) (deletedCount int, err error) {
	s.writeBarrier.RLock()
	defer s.writeBarrier.RUnlock()
	if s.closed {
		return 0, ErrClosed
	}
	for batch := range slices.Chunk(ids, lockedBatchSize) {
		var obsolete []entry
		s.mutex.Lock()
		for _, id := range batch {
			if previous := s.index.removeEntry(id); previous.fileID != 0 {
				obsolete = s.releaseCopyLocked(obsolete, entry{id, previous})
				deletedCount++
			}
		}
		s.mutex.Unlock()
		err = errors.Join(err, s.removeLargeFiles(obsolete))
	}
	return deletedCount, err
}

// publishCopies adds durable copies to the index. If isCurrent is not nil, it is called under the
// mutex and can exclude a copy.
func (s *Store) publishCopies(entries []entry, isCurrent func(entryIndex int) bool) (err error) {
	s.mutex.Lock()
	for entryIndex, stored := range entries {
		if rest := entries[entryIndex:]; entryIndex%prefetchCount == 0 {
			s.index.prefetchChains(len(rest), func(idIndex int) *body.StorageID { return &rest[idIndex].id })
		}
		if isCurrent != nil && !isCurrent(entryIndex) {
			if !stored.isLarge() {
				s.segments[stored.fileID].hasDeadRecord = true
			}
			continue
		}
		var previous location
		if previous, err = s.index.setEntry(stored); err != nil {
			break
		}
		s.accountCopyLocked(stored.location, 1)
		if stored.isLarge() {
			s.largeCopies[stored.fileID] = stored
		}
		if previous.fileID != 0 {
			s.replacedCopies = s.releaseCopyLocked(s.replacedCopies, entry{stored.id, previous})
		}
	}
	s.mutex.Unlock()
	return err
}

// accountCopyLocked counts a copy that entered (sign 1) or left (sign -1) the index.
func (s *Store) accountCopyLocked(stored location, sign int64) {
	s.counters.BodyCount += sign
	s.counters.BodyBytes += sign * int64(stored.size)
	sizeClass, _ := slices.BinarySearch(SizeClasses[:], stored.size)
	s.counters.BodyBytesByClass[sizeClass] += sign * int64(stored.size)
	if stored.isLarge() {
		s.counters.DiskBytes += sign * getLargeFileSize(int(stored.size))
		return
	}
	usage := s.segments[stored.fileID]
	usage.hasDeadRecord = usage.hasDeadRecord || sign < 0
	usage.liveCount += sign
	usage.liveBytes += sign * int64(stored.size)
}

// releaseCopyLocked counts a copy that left the index, and appends it to obsolete if it has its own file.
func (s *Store) releaseCopyLocked(obsolete []entry, stored entry) []entry {
	s.accountCopyLocked(stored.location, -1)
	s.clearUnreadableLocked(stored)
	if stored.isLarge() {
		delete(s.largeCopies, stored.fileID)
		return append(obsolete, stored)
	}
	return obsolete
}

// removeLargeFiles cannot remove a later copy of the same body, which has another file id.
func (s *Store) removeLargeFiles(obsolete []entry) (err error) {
	for _, stored := range obsolete {
		err = errors.Join(err, s.removeDataFile(formatLargeName(stored), stored.fileID))
		s.largeFiles.evictFile(stored.fileID)
	}
	return err
}

func (s *Store) removeReplacedFiles() error {
	s.mutex.Lock()
	replaced := s.replacedCopies
	s.replacedCopies = nil
	s.mutex.Unlock()
	return s.removeLargeFiles(replaced)
}

func (s *Store) removeDataFile(name string, fileID uint32) error {
	if err := s.removeFile(name); err != nil {
		return err
	}
	return s.removeDamageMarker(fileID)
}

func (s *Store) removeFile(name string) error {
	if err := s.options.FS.Remove(s.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", name, err)
	}
	return nil
}

func (s *Store) allocateFileID() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastFileID++
	return s.lastFileID
}

func (s *Store) checkWritable() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.closed {
		return ErrClosed
	}
	return s.counters.Failure
}

// failDisk takes the disk out of service. After a failed fsync the kernel may have discarded the
// dirty pages, and a retry would report success without writing them.
func (s *Store) failDisk(operation string, cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counters.Failure == nil {
		s.counters.Failure = fmt.Errorf("%w: %s in %s: %w", ErrFailed, operation, s.options.Directory, cause)
		s.options.Logger.Error("disk is out of service", "error", s.counters.Failure)
	}
	return s.counters.Failure
}

// classifyWriteError handles the failure of any change to the directory except an fsync.
func (s *Store) classifyWriteError(operation string, cause error) (err error) {
	defer func() { s.writes.lastError.Store(new(err)) }()
	switch {
	case isNoSpace(cause):
		return fmt.Errorf("%w: %s in %s: %w", ErrFull, operation, s.options.Directory, cause)
	case isDiskFault(cause):
		return s.failDisk(operation, cause)
	default:
		return fmt.Errorf("%s in %s: %w", operation, s.options.Directory, cause)
	}
}

func isDiskFault(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) }

// RecordWriteResult takes the result of a write or fsync of another file in the directory. An I/O error takes the disk out of service.
func (s *Store) RecordWriteResult(name string, err error) {
	if isDiskFault(err) {
		_ = s.failDisk("write "+name, err)
	}
}

// Close waits for running writes, seals the active segment and releases the directory.
func (s *Store) Close() error {
	s.writeBarrier.Lock()
	defer s.writeBarrier.Unlock()
	if s.closed {
		return ErrClosed
	}
	s.writerMutex.Lock()
	err := errors.Join(s.removeReplacedFiles(), s.sealActiveSegment())
	s.writerMutex.Unlock()

	s.mutex.Lock()
	s.closed = true
	s.index.releaseMemory()
	s.mutex.Unlock()
	s.fileSelection.close()
	s.files.closeFiles()
	s.largeFiles.closeFiles()
	return errors.Join(err, s.directoryLock.Close())
}
