package segment

import (
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
)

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
	if stored.size >= directReadBytes {
		s.admission.recordHit(int64(stored.size))
	}
	return moveToStart(extent, data)
}

// SuspendCached makes large reads bypass the page cache for a while, in case a page is damaged.
func (s *Store) SuspendCached() { s.admission.suspend() }
