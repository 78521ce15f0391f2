package aio

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxOperationCount, with the operation of a Syncer, keeps 1,000 processes within the default of fs.aio-max-nr.
const maxOperationCount = 63

type pendingOperation struct {
	block       controlBlock
	destination []byte // kept alive for the kernel
	done        func(count int)
}

// Queue reads from an event loop. It is safe for concurrent use.
type Queue struct {
	loop                 *eventloop.Loop
	eventDescriptor      int
	finishJob, submitJob func()

	mutex       sync.Mutex
	context     kernelContext // 0 after Close
	operations  [maxOperationCount]pendingOperation
	freeSlots   []uint64
	queuedReads []pendingOperation // The callers bound their number.
}

// NewQueue returns a queue whose operations finish as jobs of loop.
func NewQueue(loop *eventloop.Loop) (_ *Queue, err error) {
	q := &Queue{loop: loop}
	q.finishJob, q.submitJob = q.finishOperations, q.submitReads
	for slot := range uint64(maxOperationCount) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	if q.context, q.eventDescriptor, err = createContext(maxOperationCount); err != nil {
		return nil, err
	}
	if err := loop.Watch(q.eventDescriptor, unix.EPOLLIN|unix.EPOLLET, q); err != nil {
		q.Close()
		return nil, err
	}
	return q, nil
}

// StartRead reports whether done will get the number of bytes that were read. That is negative after an error, and
// if the kernel would have had to wait for a lock. destination and offset must be aligned for direct I/O.
// The reads of one turn of the loop are submitted together. The file's extent map must be in memory.
//
//nolint:gosec // The kernel takes the addresses.
func (q *Queue) StartRead(descriptor uintptr, destination []byte, offset int64, done func(count int)) bool {
	block := controlBlock{
		readFlags: unix.RWF_NOWAIT, descriptor: uint32(descriptor),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(destination)))), length: uint64(len(destination)), offset: uint64(offset),
	}
	q.mutex.Lock()
	isOpen, isFirst := q.context != 0, len(q.queuedReads) == 0
	if isOpen {
		q.queuedReads = append(q.queuedReads, pendingOperation{block, destination, done})
	}
	q.mutex.Unlock()
	if isOpen && isFirst {
		q.loop.RunFlush(q.submitJob)
	}
	return isOpen
}

// StartTogether runs startReads as a job of the loop, so that its reads are submitted together.
func (q *Queue) StartTogether(startReads func()) { q.loop.Post(startReads) }

func (q *Queue) assignSlotLocked(operation pendingOperation) *controlBlock {
	slot := q.freeSlots[len(q.freeSlots)-1]
	q.freeSlots = q.freeSlots[:len(q.freeSlots)-1]
	operation.block.slot, operation.block.flags, operation.block.eventDescriptor = slot, flagEventFD, uint32(q.eventDescriptor)
	q.operations[slot] = operation
	return &q.operations[slot].block
}

func (q *Queue) releaseSlotLocked(slot uint64) (done func(count int)) {
	done, q.operations[slot] = q.operations[slot].done, pendingOperation{}
	q.freeSlots = append(q.freeSlots, slot)
	return done
}

// submitReads submits the queued reads that get a slot, and fails those that the kernel refuses.
func (q *Queue) submitReads() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.context != 0 && len(q.queuedReads) > 0 && len(q.freeSlots) > 0 {
		blocks := make([]*controlBlock, 0, maxOperationCount)
		for _, read := range q.queuedReads[:min(len(q.queuedReads), len(q.freeSlots))] {
			blocks = append(blocks, q.assignSlotLocked(read))
		}
		q.queuedReads = slices.Delete(q.queuedReads, 0, len(blocks))
		for len(blocks) > 0 {
			count, errno := q.context.submitBlocks(blocks...)
			if errno != 0 {
				done := q.releaseSlotLocked(blocks[0].slot)
				q.loop.Post(func() { done(-int(errno)) })
				count = 1
			}
			blocks = blocks[count:]
		}
	}
}

// HandleEvents implements eventloop.Watcher.
func (q *Queue) HandleEvents(uint32) { q.loop.Post(q.finishJob) }

func (q *Queue) finishOperations() {
	var completions [maxOperationCount]completion
	var callbacks [maxOperationCount]func(int)
	q.mutex.Lock()
	count := len(q.context.takeCompletions(completions[:]))
	for index, finished := range completions[:count] {
		callbacks[index] = q.releaseSlotLocked(finished.slot)
	}
	hasQueuedReads := len(q.queuedReads) > 0
	q.mutex.Unlock()
	if hasQueuedReads {
		q.loop.RunFlush(q.submitJob)
	}
	for index, done := range callbacks[:count] {
		done(int(completions[index].result))
	}
}

// Close waits for the operations in progress, and abandons their callbacks.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.context.close()
	q.loop.Unwatch(q.eventDescriptor)
	_ = unix.Close(q.eventDescriptor)
}
