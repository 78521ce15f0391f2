//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// callKernel does not tell the Go scheduler about a call, because the sockets never block and the
// scheduler would wake its monitor thread after every idle period. data has at most pieceBytes, so the
// garbage collector does not wait long.
//
//nolint:gosec // The kernel takes the address of data.
func callKernel(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}
