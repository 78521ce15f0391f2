package socket

import (
	"io"
	"syscall"
	"unsafe"
)

// A larger transfer could keep the garbage collector waiting, so the scheduler is told about it.
const maxRawTransferBytes = 256 << 10

// direction makes the system calls of reading or of writing. The sockets never block, so it does not tell
// the Go scheduler, which would wake its monitor thread after every idle period. The race detector
// therefore sees no ordering through a socket. See journal/system-calls.md.
type direction struct {
	trap  uintptr
	data  []byte
	count int
	errno syscall.Errno
}

// waitFunc repeats attempt until it reports true, like the methods of syscall.RawConn.
type waitFunc func(attempt func(descriptor uintptr) (isDone bool)) error

//nolint:gosec // The kernel takes the address of data.
func (d *direction) attempt(descriptor uintptr) (isDone bool) {
	var count uintptr
	for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
		if len(d.data) <= maxRawTransferBytes {
			count, _, d.errno = syscall.RawSyscall6(d.trap, descriptor, uintptr(unsafe.Pointer(&d.data[0])), uintptr(len(d.data)), syscall.MSG_NOSIGNAL, 0, 0)
		} else {
			count, _, d.errno = syscall.Syscall6(d.trap, descriptor, uintptr(unsafe.Pointer(&d.data[0])), uintptr(len(d.data)), syscall.MSG_NOSIGNAL, 0, 0)
		}
	}
	d.count = int(count)
	return d.errno != syscall.EAGAIN
}

// getResult returns the outcome of the last attempt.
func (d *direction) getResult() (int, error) {
	switch {
	case d.errno != 0:
		return 0, d.errno
	case d.count == 0:
		return 0, io.EOF
	}
	return d.count, nil
}

func transferSome(trap uintptr, data []byte, wait waitFunc) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	call := direction{trap: trap, data: data}
	if err := wait(call.attempt); err != nil {
		return 0, err
	}
	return call.getResult()
}

func writeAll(data []byte, wait waitFunc) (total int, err error) {
	for total < len(data) {
		count, err := transferSome(syscall.SYS_SENDTO, data[total:], wait)
		if err != nil {
			return total, err
		}
		total += count
	}
	return total, nil
}

// transferOnce returns syscall.EAGAIN if it would have to wait.
func transferOnce(trap uintptr, descriptor int, data []byte) (int, error) {
	call := direction{trap: trap, data: data}
	call.attempt(uintptr(descriptor))
	return call.getResult()
}
