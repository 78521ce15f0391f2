package admission

import (
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Slot counts a request against the window of its lane. It has one owner at a time. The zero value holds nothing.
type Slot struct {
	starts   *startQueue
	lane     *lane
	tenant   *tenantQueue // nil if the request did not wait
	tenantID uint64
}

// RecordService describes a request for one key that has succeeded at its first attempt. latency omits the
// time in the backlog and the time of the client's transfers.
func (s *Slot) RecordService(latency time.Duration, byteCount int, endedAt time.Time) {
	if s.lane == nil {
		return
	}
	stored := s.lane.getWeight(s.tenantID)
	if weight := max(int32(byteCount/weightedBytesPerCost), stored.Load()/2); stored.Load() != weight {
		stored.Store(weight)
	}
	s.lane.addSample(latency, byteCount)
	if now := eventloop.ConvertTime(endedAt); now >= s.lane.resizeAt.Load() {
		s.starts.mutex.Lock()
		defer s.starts.mutex.Unlock()
		s.lane.resizeIfDue(now)
	}
}

// GetBacklogTime returns how long the lane takes to start its current waiters.
func (s *Slot) GetBacklogTime() time.Duration {
	if s.lane == nil {
		return 0
	}
	return time.Duration(s.lane.waiterCount.Load() * s.lane.serviceInterval.Load())
}

// Release frees the slot. A further call has no effect.
func (s *Slot) Release() {
	if s.lane == nil {
		return
	}
	s.lane.inFlightCount.Add(-1)
	if s.tenant != nil {
		s.starts.mutex.Lock()
		s.tenant.heldCount--
		s.lane.updateTenant(s.tenant)
		s.starts.mutex.Unlock()
	}
	if s.lane.waiterCount.Load() > 0 {
		s.starts.scheduleChunk()
	}
	*s = Slot{}
}
