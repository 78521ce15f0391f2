package segment

import (
	"errors"
	"fmt"
	"io/fs"
)

// A failed read does not show that the bytes are wrong. Such a copy is unreadable: Has does not count it, so
// that repair replaces it, but it stays in the index and on disk until then, and a successful read restores it.

// maxUnreadableCount bounds the memory of Store.unreadable. A disk that reaches it is out of service.
const maxUnreadableCount = 1 << 20

// markUnreadable reports whether stored was still the current copy.
func (s *Store) markUnreadable(stored entry, cause error) bool {
	s.mutex.Lock()
	current, _ := s.index.getLocation(stored.id)
	isCurrent, previousCount := current == stored.location, len(s.unreadable)
	isNew := isCurrent && !s.unreadable[stored.id] && previousCount < maxUnreadableCount
	if isNew {
		s.unreadable[stored.id] = true
		s.counters.CorruptCount++
		if !stored.isLarge() {
			s.segments[stored.fileID].unreadableCount++
		}
	}
	s.mutex.Unlock()

	if previousCount == maxUnreadableCount {
		if errors.Is(cause, fs.ErrNotExist) {
			cause = fmt.Errorf("%w: %w", ErrDirectoryChanged, cause)
		}
		_ = s.failDisk(fmt.Sprintf("read %d copies", previousCount), cause)
	} else if isNew {
		if count := previousCount + 1; count&previousCount == 0 { // Powers of 2 limit the log's growth.
			s.options.Logger.Warn("a copy is unreadable", "hash", stored.id.String(), "unreadable_count", count, "error", cause)
		}
		s.createDamageMarker(stored.fileID, cause)
		s.options.OnCorrupt(stored.id)
	}
	return isCurrent
}

// markReadable follows a successful read of stored.
func (s *Store) markReadable(stored entry) {
	if s.Has(stored.id) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, _ := s.index.getLocation(stored.id); current == stored.location {
		s.clearUnreadableLocked(stored)
	}
}

func (s *Store) clearUnreadableLocked(stored entry) {
	if s.unreadable[stored.id] {
		delete(s.unreadable, stored.id)
		if !stored.isLarge() {
			s.segments[stored.fileID].unreadableCount--
		}
	}
}
