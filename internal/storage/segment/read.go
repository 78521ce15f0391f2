package segment

import (
	"errors"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// readPurpose says what depends on the result of a read.
type readPurpose int

const (
	forGet readPurpose = iota
	forRepair
	// forVerification may lead to a receipt, so it must not use a descriptor of a removed file.
	forVerification
)

// Read returns a body whose checksum matched, in a slice from buffer.Get. The error wraps ErrNotFound,
// or body.ErrCorrupt if the copy is damaged or unreadable, and no longer counts.
func (s *Store) Read(id body.StorageID) ([]byte, error) {
	return s.readWhole(id, forGet, diskqueue.Bulk)
}

// ReadForRepair is Read behind the tenants' requests.
func (s *Store) ReadForRepair(id body.StorageID) ([]byte, error) {
	return s.readWhole(id, forRepair, diskqueue.Background)
}

func (s *Store) readWhole(id body.StorageID, purpose readPurpose, class diskqueue.Class) ([]byte, error) {
	_, data, pooled, err := s.readBody(id, purpose, class)
	if err != nil {
		return nil, err
	}
	return moveToStart(pooled, data), nil
}

// moveToStart returns data, a part of pooled, in a slice that buffer.Put accepts.
func moveToStart(pooled, data []byte) []byte {
	if cap(data) != cap(pooled) {
		copy(pooled, data)
	}
	return pooled[:len(data)]
}

// Verify re-hashes a copy and returns its size. Its errors are those of Read.
func (s *Store) Verify(id body.StorageID) (size int, err error) {
	size, _, err = s.verifyBody(id)
	return size, err
}

func (s *Store) verifyBody(id body.StorageID) (size int, tree body.Tree, err error) {
	stored, data, pooled, err := s.readBody(id, forVerification, diskqueue.Bulk)
	if err != nil {
		return 0, nil, err
	}
	defer buffer.Put(pooled)
	if tree, err = s.verifyData(stored, data); err != nil {
		s.dropCorruptCopy(stored, err)
		return 0, nil, err
	}
	return len(data), tree, nil
}

// verifyData compares the data of a copy with its hash, and repairs the copy's tree if they match.
func (s *Store) verifyData(stored entry, data []byte) (body.Tree, error) {
	hash, tree := body.SumTree(data)
	err := stored.id.VerifyHash(hash, len(data))
	if err == nil {
		s.repairTree(stored, tree)
	}
	return tree, err
}

// readBody returns the current copy of id. data is a part of pooled, which goes to buffer.Put.
func (s *Store) readBody(id body.StorageID, purpose readPurpose, class diskqueue.Class) (stored entry, data, pooled []byte, err error) {
	for {
		if stored, err = s.findCopy(id); err != nil {
			return entry{}, nil, nil, err
		}
		if purpose == forVerification {
			s.checkSegment(stored.fileID)
		}
		data, pooled, err = s.readCopy(stored, purpose, class)
		if err != nil {
			// Only the disk's content condemns a copy, not one failed read.
			data, pooled, err = s.readCopy(stored, forVerification, class)
		}
		switch {
		case err == nil:
			s.markReadable(stored)
			return stored, data, pooled, nil
		case errors.Is(err, ErrClosed):
			return entry{}, nil, nil, fmt.Errorf("read body %s: %w", id, err)
		case isDamage(err) && s.dropCorruptCopy(stored, err), !isDamage(err) && s.markUnreadable(stored, err):
			return entry{}, nil, nil, fmt.Errorf("%w: body %s in file %d: %w", body.ErrCorrupt, id, stored.fileID, err)
		}
		// The copy was moved or deleted during the read.
	}
}

func (s *Store) readCopy(stored entry, purpose readPurpose, class diskqueue.Class) (data, pooled []byte, err error) {
	start, end := stored.getExtent()
	extent, pooled, err := s.readFileExtent(stored, start, end, purpose, class)
	if err != nil {
		return nil, nil, err
	}
	data, valid := s.identity.decodeCopy(stored, extent)
	if !valid {
		buffer.Put(pooled)
		return nil, nil, errDamaged
	}
	return data, pooled, nil
}

// readFileExtent calls readExtent on the file that holds stored. A short read of class Bulk is urgent.
// No read uses the page cache: tenants share a copy, so a hit would show another tenant's requests.
func (s *Store) readFileExtent(stored entry, start, end int64, purpose readPurpose, class diskqueue.Class) (extent, pooled []byte, err error) {
	s.reads.startedCount.Add(1)
	defer func() {
		if s.reads.finishedCount.Add(1); isReadFault(err) {
			s.reads.failedCount.Add(1)
		}
	}()
	shared, err := s.acquireCopyFile(stored, purpose)
	if err != nil {
		return nil, nil, err
	}
	defer shared.release()
	if class == diskqueue.Bulk {
		class = diskqueue.ClassifyRead(int(end - start))
	}
	return readExtent(scheduledFile{shared.File, &s.disk, class}, start, end, s.directIO)
}

// acquireCopyFile returns the file that holds stored, which the caller releases. Except for a get, a large file is opened
// again, so that the read finds its removal.
func (s *Store) acquireCopyFile(stored entry, purpose readPurpose) (*sharedFile, error) {
	openFile := func() (*sharedFile, error) {
		name := formatSegmentName(stored.fileID)
		if stored.isLarge() {
			name = formatLargeName(stored)
		}
		file, err := s.openForRead(name, s.directIO)
		if err != nil {
			return nil, err
		}
		return newSharedFile(file), nil
	}
	switch {
	case !stored.isLarge():
		return s.files.acquireFile(stored.fileID, openFile)
	case purpose == forGet:
		return s.largeFiles.acquireFile(stored.fileID, openFile)
	}
	return openFile()
}

// dropCorruptCopy removes stored from the index, and reports whether it was still the current copy.
func (s *Store) dropCorruptCopy(stored entry, cause error) bool {
	s.mutex.Lock()
	if current, _ := s.index.getLocation(stored.id); current != stored.location {
		s.mutex.Unlock()
		return false
	}
	s.index.removeEntry(stored.id)
	obsolete := s.releaseCopyLocked(nil, stored)
	if !stored.isLarge() {
		s.segments[stored.fileID].damaged = true
	}
	s.counters.CorruptCount++
	s.mutex.Unlock()

	s.createDamageMarker(stored.fileID, cause)
	cause = errors.Join(cause, s.removeLargeFiles(obsolete))
	s.options.Logger.Warn("dropped a corrupt copy", "hash", stored.id.String(), "file_id", stored.fileID, "error", cause)
	s.options.OnCorrupt(stored.id)
	return true
}
