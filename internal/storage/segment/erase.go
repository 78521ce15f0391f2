package segment

import (
	"errors"
	"maps"
	"slices"
)

// Between batches of erasureBatchSize segments, Compact can free space.
const erasureBatchSize = 16

// Erase rewrites every segment that has a deleted or replaced copy, however little space that frees. It omits segments
// with unreadable blocks, which may hold the last copy of a body. throttle is that of Compact.
func (s *Store) Erase(throttle func(byteCount, bodyCount int) error) error {
	s.mutex.RLock()
	fileIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(s.segments)), func(fileID uint32) bool { return !s.segments[fileID].hasDeadRecord })
	s.mutex.RUnlock()
	var inUseErr error
	for batch := range slices.Chunk(fileIDs, erasureBatchSize) {
		if err := s.eraseSegments(batch, throttle); errors.Is(err, errSegmentInUse) {
			inUseErr = err
		} else if err != nil {
			return err
		}
	}
	return inUseErr
}

func (s *Store) eraseSegments(fileIDs []uint32, throttle func(byteCount, bodyCount int) error) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	var plan []candidate
	s.mutex.RLock()
	for _, fileID := range fileIDs {
		if usage := s.segments[fileID]; usage != nil && !usage.isPartial() && usage.unreadableCount == 0 {
			plan = append(plan, candidate{fileID: fileID, liveCount: usage.liveCount})
		}
	}
	s.mutex.RUnlock()
	return s.executePlan(plan, throttle)
}
