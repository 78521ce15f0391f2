// Package aio reads files that have O_DIRECT, and syncs files, from an event loop with Linux's asynchronous I/O. A blocking
// call would cost three thread wakeups. Unlike io_uring, containers permit it. See journal/cold-reads.md.
package aio

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// maxOperationCount keeps 1,000 processes within the default of fs.aio-max-nr.
	maxOperationCount = 64
	flagEventFD       = 1 // IOCB_FLAG_RESFD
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
	destination []byte // kept alive for the kernel
	done        func(count int)
}

// Queue is safe for concurrent use.
type Queue struct {
	loop            *eventloop.Loop
	eventDescriptor int
	finishJob       func()

	mutex      sync.Mutex
	context    uintptr // 0 after Close
	operations [maxOperationCount]pendingOperation
	freeSlots  []uint64
}

// NewQueue returns a queue whose operations finish as jobs of loop.
//
//nolint:gosec // The kernel takes the address.
func NewQueue(loop *eventloop.Loop) (_ *Queue, err error) {
	q := &Queue{loop: loop}
	q.finishJob = q.finishOperations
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
//
//nolint:gosec // The kernel takes the addresses.
func (q *Queue) StartRead(descriptor uintptr, destination []byte, offset int64, done func(count int)) bool {
	return q.submitOperation(&controlBlock{
		readFlags: unix.RWF_NOWAIT, descriptor: uint32(descriptor),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(destination)))), length: uint64(len(destination)), offset: uint64(offset),
	}, pendingOperation{destination, done})
}

// StartSyncData reports whether done will get the result of fdatasync on descriptor, which a kernel worker runs.
func (q *Queue) StartSyncData(descriptor uintptr, done func(error)) bool {
	return q.submitOperation(&controlBlock{opcode: opcodeSyncData, descriptor: uint32(descriptor)}, pendingOperation{done: func(result int) {
		if result != 0 {
			done(unix.Errno(-result))
		} else {
			done(nil)
		}
	}})
}

//nolint:gosec // The kernel takes the address.
func (q *Queue) submitOperation(block *controlBlock, operation pendingOperation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.context == 0 || len(q.freeSlots) == 0 {
		return false
	}
	slot := q.freeSlots[len(q.freeSlots)-1]
	q.operations[slot] = operation
	block.slot, block.flags, block.eventDescriptor = slot, flagEventFD, uint32(q.eventDescriptor)
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		q.operations[slot] = pendingOperation{}
		return false
	}
	q.freeSlots = q.freeSlots[:len(q.freeSlots)-1]
	return true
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
		callbacks[index], q.operations[finished.slot] = q.operations[finished.slot].done, pendingOperation{}
		q.freeSlots = append(q.freeSlots, finished.slot)
	}
	q.mutex.Unlock()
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
