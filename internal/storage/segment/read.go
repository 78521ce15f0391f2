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
func (s *Store) Read(hash body.Hash) ([]byte, error) {
	return s.readWhole(hash, forGet, diskqueue.Bulk)
}

// ReadForRepair is Read behind the tenants' requests.
func (s *Store) ReadForRepair(hash body.Hash) ([]byte, error) {
	return s.readWhole(hash, forRepair, diskqueue.Background)
}

func (s *Store) readWhole(hash body.Hash, purpose readPurpose, class diskqueue.Class) ([]byte, error) {
	_, data, pooled, err := s.readBody(hash, purpose, class)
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
func (s *Store) Verify(hash body.Hash) (size int, err error) {
	size, _, err = s.verifyBody(hash)
	return size, err
}

func (s *Store) verifyBody(hash body.Hash) (size int, tree body.Tree, err error) {
	stored, data, pooled, err := s.readBody(hash, forVerification, diskqueue.Bulk)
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
	tree, err := body.VerifyWithTree(data, stored.hash)
	if err == nil {
		s.repairTree(stored, tree)
	}
	return tree, err
}

// readBody returns the current copy of hash. data is a part of pooled, which goes to buffer.Put.
func (s *Store) readBody(hash body.Hash, purpose readPurpose, class diskqueue.Class) (stored entry, data, pooled []byte, err error) {
	for {
		if stored, err = s.findCopy(hash); err != nil {
			return entry{}, nil, nil, err
		}
		if purpose == forVerification {
			s.checkSegment(stored.fileID)
		}
		data, pooled, err = s.readCopy(stored, selectCacheMode(stored, purpose), class)
		if err != nil {
			// Only the disk's content condemns a copy, not a cached page or one failed read.
			data, pooled, err = s.readCopy(stored, bypassCache, class)
		}
		switch {
		case err == nil:
			s.markReadable(stored)
			return stored, data, pooled, nil
		case errors.Is(err, ErrClosed):
			return entry{}, nil, nil, fmt.Errorf("read body %s: %w", hash, err)
		case isDamage(err) && s.dropCorruptCopy(stored, err), !isDamage(err) && s.markUnreadable(stored, err):
			return entry{}, nil, nil, fmt.Errorf("%w: body %s in file %d: %w", body.ErrCorrupt, hash, stored.fileID, err)
		}
		// The copy was moved or deleted during the read.
	}
}

// selectCacheMode admits, except for a get, only a body that a put would cache: the comparison of a duplicate must not
// make the next get faster.
func selectCacheMode(stored entry, purpose readPurpose) cacheMode {
	if purpose == forGet {
		return useCacheIfAdmitted
	} else if stored.isLarge() || recordHeaderSize+stored.size >= directRecordBytes {
		return bypassCache
	}
	return useCache
}

func (s *Store) readCopy(stored entry, mode cacheMode, class diskqueue.Class) (data, pooled []byte, err error) {
	start, end := stored.getExtent()
	extent, pooled, err := s.readFileExtent(stored, start, end, mode, class)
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
func (s *Store) readFileExtent(stored entry, start, end int64, mode cacheMode, class diskqueue.Class) (extent, pooled []byte, err error) {
	direct := s.isDirect(mode)
	shared, err := s.acquireCopyFile(stored, mode)
	if err != nil {
		return nil, nil, err
	}
	defer shared.release()
	if direct && mode == useCacheIfAdmitted && s.admission.admitExtent(stored, start, end, isInPageCache(shared.File, start, end)) {
		return s.readFileExtent(stored, start, end, useCache, class)
	}
	if !direct {
		if pooled = shared.readCachedExtent(start, end); pooled != nil {
			return pooled, pooled, nil
		}
	}
	if class == diskqueue.Bulk {
		class = diskqueue.ClassifyRead(int(end - start))
	}
	return readExtent(scheduledFile{shared.File, &s.disk, class}, start, end, direct)
}

// acquireCopyFile returns the file that holds stored, which the caller releases. With bypassCache a large file is opened
// again, so that the read finds its removal.
func (s *Store) acquireCopyFile(stored entry, mode cacheMode) (*sharedFile, error) {
	key := fileKey{stored.fileID, s.isDirect(mode)}
	openFile := func() (*sharedFile, error) {
		name := formatSegmentName(stored.fileID)
		if stored.isLarge() {
			name = formatLargeName(stored)
		}
		file, err := s.openForRead(name, key.direct)
		if err != nil {
			return nil, err
		}
		return newSharedFile(file), nil
	}
	switch {
	case !stored.isLarge():
		return s.files.acquireFile(key, openFile)
	case mode != bypassCache:
		return s.largeFiles.acquireFile(key, openFile)
	}
	return openFile()
}

func (s *Store) isDirect(mode cacheMode) bool { return mode != useCache && s.directIO }

// dropCorruptCopy removes stored from the index, and reports whether it was still the current copy.
func (s *Store) dropCorruptCopy(stored entry, cause error) bool {
	s.mutex.Lock()
	if current, _ := s.index.getLocation(stored.hash); current != stored.location {
		s.mutex.Unlock()
		return false
	}
	s.index.removeEntry(stored.hash)
	obsolete := s.releaseCopyLocked(nil, stored)
	if !stored.isLarge() {
		s.segments[stored.fileID].damaged = true
	}
	s.counters.CorruptCount++
	s.mutex.Unlock()

	cause = errors.Join(cause, s.removeLargeFiles(obsolete))
	s.options.Logger.Warn("dropped a corrupt copy", "hash", stored.hash.String(), "file_id", stored.fileID, "error", cause)
	s.options.OnCorrupt(stored.hash)
	return true
}
