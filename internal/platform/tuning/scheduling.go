package tuning

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A get wakes several threads in turn. With the default of about 3 ms, each may wait that long for a busy core.
const timeSlice = 300 * time.Microsecond

// ShortenTimeSlice lets a thread of this process that wakes take a core sooner, and gives it no more CPU time.
// Kernels before 6.12 ignore it.
func ShortenTimeSlice() {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return
	}
	attributes.Runtime = uint64(timeSlice)
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(attributes)), 0) //nolint:gosec // The kernel reads attributes.
	runtime.KeepAlive(attributes)
}
