package state

import (
	"iter"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// tombstoneSet has the serial numbers of purged tenants as merged half-open intervals, so its size
// follows the tenants between them, and not the number of purges.
type tombstoneSet struct {
	Boundaries []uint64 // strictly ascending: start, end, start, end, ...
}

func (s *tombstoneSet) CountIntervals() int { return len(s.Boundaries) / 2 }

// countBoundariesBelow is odd if the set contains serial-1.
func (s *tombstoneSet) countBoundariesBelow(serial uint64) int {
	count, _ := slices.BinarySearch(s.Boundaries, serial)
	return count
}

func (s *tombstoneSet) containsTenant(tenantID uint64) bool {
	return s.countBoundariesBelow(wire.GetTenantSerial(tenantID)+1)%2 == 1
}

func (s *tombstoneSet) addTenant(tenantID uint64) {
	serial := wire.GetTenantSerial(tenantID)
	s.addInterval(serial, serial+1)
}

// addInterval requires start < end.
func (s *tombstoneSet) addInterval(start, end uint64) (isChanged bool) {
	from, to := s.countBoundariesBelow(start), s.countBoundariesBelow(end+1)
	replacement := make([]uint64, 0, 2)
	if from%2 == 0 {
		replacement = append(replacement, start)
	}
	if to%2 == 0 {
		replacement = append(replacement, end)
	}
	if slices.Equal(s.Boundaries[from:to], replacement) {
		return false
	}
	s.Boundaries = slices.Replace(s.Boundaries, from, to, replacement...)
	return true
}

// EncodeRuns returns the differences of the boundaries. As varints they take 2 to 4 bytes per interval,
// so the set of a full tenant directory fits into one log entry.
func (s *tombstoneSet) EncodeRuns() []uint64 {
	runs, previous := make([]uint64, len(s.Boundaries)), uint64(0)
	for index, boundary := range s.Boundaries {
		runs[index], previous = boundary-previous, boundary
	}
	return runs
}

// decodeRuns yields the start and end of each interval in the result of EncodeRuns.
func decodeRuns(runs []uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(start, end uint64) bool) {
		for index, end := 0, uint64(0); index+1 < len(runs); index += 2 {
			start := end + runs[index]
			if end = start + runs[index+1]; !yield(start, end) {
				return
			}
		}
	}
}
