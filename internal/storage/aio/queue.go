// Package aio reads files that have O_DIRECT, and syncs files, from an event loop with Linux's asynchronous I/O. A blocking
// call would cost three thread wakeups. Unlike io_uring, containers permit it.
package aio

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// maxOperationCount keeps 1,000 processes within the default of fs.aio-max-nr.
	maxOperationCount = 64
	flagEventFD       = 1 // IOCB_FLAG_RESFD
	// Reads leave a slot to the fsync of the group commit.
	reservedSlotCount = 1
	opcodeSyncData    = 3 // IOCB_CMD_FDSYNC
)

// controlBlock is struct iocb on a little-endian machine. The zero opcode is a read.
type controlBlock struct {
	slot                    uint64
	_, readFlags            uint32
	opcode, _               uint16
	descriptor              uint32
	address, length, offset uint64
	_                       uint64
	flags, eventDescriptor  uint32
}

// completion is struct io_event.
type completion struct {
	slot, _   uint64
	result, _ int64
}

type pendingOperation struct {
	block       controlBlock
	destination []byte // kept alive for the kernel
	done        func(count int)
}

// Queue is safe for concurrent use.
type Queue struct {
	loop                 *eventloop.Loop
	eventDescriptor      int
	finishJob, submitJob func()

	mutex       sync.Mutex
	context     uintptr // 0 after Close
	operations  [maxOperationCount]pendingOperation
	freeSlots   []uint64
	queuedReads []pendingOperation // The callers bound their number.
}

// NewQueue returns a queue whose operations finish as jobs of loop.
//
//nolint:gosec // The kernel takes the address.
func NewQueue(loop *eventloop.Loop) (_ *Queue, err error) {
	q := &Queue{loop: loop}
	q.finishJob, q.submitJob = q.finishOperations, q.submitReads
	for slot := range uint64(maxOperationCount) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	if q.eventDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxOperationCount, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(fmt.Errorf("io_setup for %d operations: %w", maxOperationCount, errno), unix.Close(q.eventDescriptor))
	}
	// Each completion is an edge, so the counter is never read.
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

// StartSyncData reports whether done will get the result of fdatasync on descriptor. A kernel worker runs it, so its
// submission never waits.
func (q *Queue) StartSyncData(descriptor uintptr, done func(error)) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.context == 0 || len(q.freeSlots) == 0 {
		return false
	}
	block := q.assignSlotLocked(pendingOperation{block: controlBlock{opcode: opcodeSyncData, descriptor: uint32(descriptor)}, done: func(result int) {
		if result != 0 {
			done(unix.Errno(-result))
		} else {
			done(nil)
		}
	}})
	_, errno := q.submitBlocksLocked(block)
	if errno != 0 {
		q.releaseSlotLocked(block.slot)
	}
	return errno == 0
}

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
	for q.context != 0 && len(q.queuedReads) > 0 && len(q.freeSlots) > reservedSlotCount {
		blocks := make([]*controlBlock, 0, maxOperationCount)
		for _, read := range q.queuedReads[:min(len(q.queuedReads), len(q.freeSlots)-reservedSlotCount)] {
			blocks = append(blocks, q.assignSlotLocked(read))
		}
		q.queuedReads = slices.Delete(q.queuedReads, 0, len(blocks))
		for len(blocks) > 0 {
			count, errno := q.submitBlocksLocked(blocks...)
			if errno != 0 {
				done := q.releaseSlotLocked(blocks[0].slot)
				q.loop.Post(func() { done(-int(errno)) })
				count = 1
			}
			blocks = blocks[count:]
		}
	}
}

// submitBlocksLocked returns the number of blocks that the kernel has accepted, or the error of the first.
//
//nolint:gosec // The kernel takes the address.
func (q *Queue) submitBlocksLocked(blocks ...*controlBlock) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	return int(count), errno
}

// HandleEvents implements eventloop.Watcher.
func (q *Queue) HandleEvents(uint32) { q.loop.Post(q.finishJob) }

//nolint:gosec // The kernel takes the addresses.
func (q *Queue) finishOperations() {
	var completions [maxOperationCount]completion
	var callbacks [maxOperationCount]func(int)
	var timeout unix.Timespec
	q.mutex.Lock()
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, maxOperationCount, uintptr(unsafe.Pointer(&completions)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 { // The queue is closed, or a signal has interrupted a call that found no completion.
		count = 0
	}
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
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // fails only for an invalid context
	q.context = 0
	q.loop.Unwatch(q.eventDescriptor)
	_ = unix.Close(q.eventDescriptor)
}
