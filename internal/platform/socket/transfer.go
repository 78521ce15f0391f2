package socket

import (
	"io"
	"runtime"
	"syscall"
)

const (
	// pieceBytes bounds one system call, and the bytes between two yields. A quarter of it costs large gets 20% more CPU.
	pieceBytes = 1 << 20
	// Shorter transfers are requests and batches, which must not lose their turn. A full TLS record counts.
	minCountedBytes = 16 << 10
)

// stream makes the system calls of one goroutine at a time, and yields during long transfers. A goroutine that the
// network wakes runs on the thread that polled, and the runtime starts no other poller for up to 10 ms unless
// that goroutine yields.
type stream struct{ bytesSinceYield int }

func (s *stream) recordTransfer(count int) {
	if count < minCountedBytes {
		return
	}
	if s.bytesSinceYield += count; s.bytesSinceYield >= pieceBytes {
		s.bytesSinceYield = 0
		runtime.Gosched()
	}
}

// transfer is one read or write, which may take several attempts.
type transfer struct {
	stream *stream
	trap   uintptr
	data   []byte
	count  int
	errno  syscall.Errno // of the last system call
}

// waitFunc repeats attempt until it reports true, like the methods of syscall.RawConn.
type waitFunc func(attempt func(descriptor uintptr) (isDone bool)) error

// attempt transfers as much as is possible without waiting.
func (d *transfer) attempt(descriptor uintptr) (isDone bool) {
	for {
		var count int
		count, d.errno = callKernel(d.trap, descriptor, d.data[d.count:min(d.count+pieceBytes, len(d.data))])
		if d.errno == syscall.EINTR {
			continue
		} else if d.errno != 0 {
			return d.errno != syscall.EAGAIN || d.count > 0
		}
		d.count += count
		d.stream.recordTransfer(count)
		if count < pieceBytes || d.count == len(d.data) {
			return true
		}
	}
}

// getResult returns the outcome of the last attempt. A connection that failed after some bytes also fails the next transfer.
func (d *transfer) getResult() (int, error) {
	switch {
	case d.count > 0:
		return d.count, nil
	case d.errno != 0:
		return 0, d.errno
	}
	return 0, io.EOF
}

func (s *stream) transferSome(trap uintptr, data []byte, wait waitFunc) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	call := transfer{stream: s, trap: trap, data: data}
	if err := wait(call.attempt); err != nil {
		return 0, err
	}
	return call.getResult()
}

func (s *stream) writeAll(data []byte, wait waitFunc) (total int, err error) {
	for total < len(data) {
		count, err := s.transferSome(syscall.SYS_SENDTO, data[total:], wait)
		if err != nil {
			return total, err
		}
		total += count
	}
	return total, nil
}

// transferOnce returns syscall.EAGAIN if it would have to wait.
func (s *stream) transferOnce(trap uintptr, descriptor int, data []byte) (int, error) {
	call := transfer{stream: s, trap: trap, data: data}
	call.attempt(uintptr(descriptor))
	return call.getResult()
}
