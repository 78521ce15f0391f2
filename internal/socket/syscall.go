//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// A larger transfer could keep the garbage collector waiting, so the scheduler is told about it.
const maxRawTransferBytes = 256 << 10

// callKernel does not tell the Go scheduler about a call, because the sockets never block and the
// scheduler would wake its monitor thread after every idle period. See journal/system-calls.md.
//
//nolint:gosec // The kernel takes the address of data.
func callKernel(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	if len(data) <= maxRawTransferBytes {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
		return int(count), errno
	}
	count, _, errno := syscall.Syscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}
