package socket

import (
	"io"
	"syscall"
)

// transfer is one read or write, which may take several attempts.
type transfer struct {
	trap  uintptr
	data  []byte
	count int
	errno syscall.Errno
}

// waitFunc repeats attempt until it reports true, like the methods of syscall.RawConn.
type waitFunc func(attempt func(descriptor uintptr) (isDone bool)) error

func (d *transfer) attempt(descriptor uintptr) (isDone bool) {
	for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
		d.count, d.errno = callKernel(d.trap, descriptor, d.data)
	}
	return d.errno != syscall.EAGAIN
}

// getResult returns the outcome of the last attempt.
func (d *transfer) getResult() (int, error) {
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
	call := transfer{trap: trap, data: data}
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
	call := transfer{trap: trap, data: data}
	call.attempt(uintptr(descriptor))
	return call.getResult()
}
