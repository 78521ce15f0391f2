package segment

import (
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
)

// cachedSuspension is how long ReadChunks bypasses the page cache after a sign of damage.
const cachedSuspension = time.Minute

// processStartTime is the origin of times that a step of the wall clock must not affect.
var processStartTime = time.Now()

// ReadCached is Read without waiting for the disk. It returns nil if it would have to, and for a copy that is
// large, absent or damaged.
func (s *Store) ReadCached(hash body.Hash) []byte {
	stored, err := s.findCopy(hash)
	if err != nil || stored.isLarge() {
		return nil
	}
	file := s.files.tryAcquireFile(fileKey{fileID: stored.fileID})
	if file == nil {
		return nil
	}
	defer file.release()
	extent := file.readCachedExtent(stored.getExtent())
	if extent == nil {
		return nil
	}
	data, isValid := s.identity.decodeCopy(stored, extent)
	if !isValid {
		buffer.Put(extent)
		return nil
	}
	return moveToStart(extent, data)
}

// SuspendCached makes ReadChunks bypass the page cache for a while, in case a page is damaged.
func (s *Store) SuspendCached() {
	s.cachedResumeTime.Store(int64(time.Since(processStartTime) + cachedSuspension))
}

// prefersPageCache reports whether a range is in the page cache, or should enter it because it was read recently.
func (s *Store) prefersPageCache(stored entry, start, end int64) bool {
	if int64(time.Since(processStartTime)) < s.cachedResumeTime.Load() {
		return false
	}
	if s.recordRead(stored, stored.hash.DeriveRangeKey(body.Range{Start: int(start), End: int(end)})) {
		return true
	}
	file, err := s.acquireCopyFile(stored, false)
	if err != nil {
		return false
	}
	defer file.release()
	return isInPageCache(file.File, start, end)
}
