// Package diskqueue orders the I/O of one disk. A disk serves what it has been given roughly in order, so a small
// request is fast only if few bytes are ahead of it.
package diskqueue

import (
	"sync"
	"sync/atomic"
)

// Class is the priority of an operation.
type Class int

// The classes, from the highest priority.
const (
	// Urgent is for small reads and group commits, which never wait.
	Urgent Class = iota
	// Bulk is for the large transfers of tenants.
	Bulk
	// Background is for repair, scrubbing and compaction.
	Background
)

const (
	// MaxUrgentBytes is the size of the largest small read.
	MaxUrgentBytes = 128 << 10
	// While the disk is contended, the other classes have at most windowBytes in progress, in slices of sliceBytes.
	// That is also their minimum share.
	sliceBytes  = 512 << 10
	windowBytes = 2 * sliceBytes
	// The disk is contended until contentionBytes have been admitted since the last urgent operation. Slices and the
	// window are otherwise uncontendedFactor times larger.
	contentionBytes   = 64 << 20
	uncontendedFactor = 16
	// While both wait, Bulk gets this many bytes for each of Background.
	bulkWeight = 3
)

// ClassifyRead returns the class of a tenant's read of byteCount bytes.
func ClassifyRead(byteCount int) Class {
	if byteCount <= MaxUrgentBytes {
		return Urgent
	}
	return Bulk
}

type waiter struct {
	byteCount int
	admitted  chan struct{}
}

// Scheduler has no clock and no goroutine. The zero value is ready, and safe for concurrent use.
type Scheduler struct {
	contendedBytes atomic.Int64 // positive while the disk is contended

	mutex       sync.Mutex
	activeBytes int
	queues      [Background + 1][]waiter
	// bulkLead is how far Bulk is beyond its share since both classes began to wait, in bytes.
	bulkLead int
}

func (s *Scheduler) scaleLimit(byteCount int) int {
	if s.contendedBytes.Load() > 0 {
		return byteCount
	}
	return byteCount * uncontendedFactor
}

// GetSliceBytes returns the size into which a caller of Run should divide its work.
func (s *Scheduler) GetSliceBytes() int { return s.scaleLimit(sliceBytes) }

// RecordUrgent reports an urgent operation that does not pass through Run or Transfer.
func (s *Scheduler) RecordUrgent() { s.contendedBytes.Store(contentionBytes) }

// Run calls operation, which moves byteCount bytes, once it is admitted. operation must not wait for another admission.
func (s *Scheduler) Run(class Class, byteCount int, operation func() error) error {
	if class == Urgent {
		s.RecordUrgent()
		return operation()
	}
	s.acquireBytes(class, byteCount)
	defer s.releaseBytes(byteCount)
	return operation()
}

// TryStart admits an operation of at most one slice if it need not wait. The caller then calls finish after it.
func (s *Scheduler) TryStart(class Class, byteCount int) (finish func(), isAdmitted bool) {
	if class == Urgent {
		s.RecordUrgent()
		return func() {}, true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAdmitted = byteCount <= s.GetSliceBytes()+MaxUrgentBytes && len(s.queues[Bulk])+len(s.queues[Background]) == 0 && s.tryAdmitLocked(byteCount)
	return func() { s.releaseBytes(byteCount) }, isAdmitted
}

// Transfer passes data in slices to call, which is the ReadAt or WriteAt of a file. Slices keep the alignment of data.
func (s *Scheduler) Transfer(class Class, call func([]byte, int64) (int, error), data []byte, offset int64) (total int, err error) {
	for total < len(data) && err == nil {
		slice := data[total:]
		// A short rest is not worth a call of its own.
		if limit := s.GetSliceBytes(); class != Urgent && len(slice) > limit+MaxUrgentBytes {
			slice = slice[:limit]
		}
		err = s.Run(class, len(slice), func() error {
			count, err := call(slice, offset+int64(total))
			total += count
			return err
		})
	}
	return total, err
}

func (s *Scheduler) acquireBytes(class Class, byteCount int) {
	s.mutex.Lock()
	if len(s.queues[Bulk])+len(s.queues[Background]) == 0 && s.tryAdmitLocked(byteCount) {
		s.mutex.Unlock()
		return
	}
	admitted := make(chan struct{})
	s.queues[class] = append(s.queues[class], waiter{byteCount, admitted})
	s.mutex.Unlock()
	<-admitted
}

// tryAdmitLocked lets the last operation overrun the window, so that one of any size passes.
func (s *Scheduler) tryAdmitLocked(byteCount int) bool {
	if s.activeBytes >= s.scaleLimit(windowBytes) {
		return false
	}
	s.activeBytes += byteCount
	s.contendedBytes.Add(-int64(byteCount))
	return true
}

func (s *Scheduler) releaseBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeBytes -= byteCount
	for s.admitNextLocked() {
	}
}

func (s *Scheduler) admitNextLocked() bool {
	if len(s.queues[Bulk]) == 0 || len(s.queues[Background]) == 0 {
		s.bulkLead = min(s.bulkLead, 0)
	}
	class, weight := Bulk, 1
	if len(s.queues[Bulk]) == 0 || s.bulkLead > 0 {
		class, weight = Background, -bulkWeight
	}
	queue := s.queues[class]
	if len(queue) == 0 || !s.tryAdmitLocked(queue[0].byteCount) {
		return false
	}
	if len(s.queues[Bulk]) > 0 {
		s.bulkLead += weight * queue[0].byteCount
	}
	s.queues[class] = queue[1:]
	close(queue[0].admitted)
	return true
}
