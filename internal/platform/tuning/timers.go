package tuning

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// After every blocking system call of an idle process, the runtime's monitor thread polls every 20 µs for
// some milliseconds. That was a sixth of a storage node's CPU time.
const timerSlack = 400 * time.Microsecond

// RelaxTimers lets the kernel end the sleeps of this process's threads slightly late.
func RelaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // unsupported with cgo, which costs only speed
}
