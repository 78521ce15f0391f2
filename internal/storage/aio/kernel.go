// Package aio reads files that have O_DIRECT, and syncs files, with Linux's asynchronous I/O. A blocking
// call would cost three thread wakeups. Unlike io_uring, containers permit it.
package aio

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	flagEventFD    = 1 // IOCB_FLAG_RESFD
	opcodeSyncData = 3 // IOCB_CMD_FDSYNC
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

// kernelContext is aio_context_t.
type kernelContext uintptr

// createContext also returns an eventfd for the completions. Each gives an edge, so its counter is never read.
//
//nolint:gosec // The kernel takes the address.
func createContext(operationCount int) (context kernelContext, eventDescriptor int, err error) {
	if eventDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return 0, 0, fmt.Errorf("create eventfd: %w", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(operationCount), uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return 0, 0, errors.Join(fmt.Errorf("io_setup for %d operations: %w", operationCount, errno), unix.Close(eventDescriptor))
	}
	return context, eventDescriptor, nil
}

// submitBlocks returns the number of blocks that the kernel has accepted, or the error of the first.
//
//nolint:gosec // The kernel takes the address.
func (c kernelContext) submitBlocks(blocks ...*controlBlock) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, uintptr(c), uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	return int(count), errno
}

// takeCompletions does not wait, and returns the part of completions that it has filled.
//
//nolint:gosec // The kernel takes the addresses.
func (c kernelContext) takeCompletions(completions []completion) []completion {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(c), 0, uintptr(len(completions)),
		uintptr(unsafe.Pointer(&completions[0])), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 { // The context is closed, or a signal has interrupted a call that found no completion.
		return nil
	}
	return completions[:count]
}

// close waits for the operations in progress, and makes c invalid.
func (c *kernelContext) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(*c), 0, 0) // fails only for an invalid context
	*c = 0
}
