//go:build race

package socket

import (
	"errors"
	"syscall"
)

// callKernel uses the standard calls, which tell the race detector that a write precedes the read of its bytes.
func callKernel(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	call := syscall.Write
	if trap == syscall.SYS_RECVFROM {
		call = syscall.Read
	}
	count, err := call(int(descriptor), data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
