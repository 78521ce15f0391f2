package eventloop

import (
	"cmp"
	"fmt"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/pace"
)

// maxDirectWait bounds how long a wait keeps its processor from other goroutines.
const maxDirectWait = 2 * pace.PollInterval

// isProcessorHeld is set during a direct wait, so that the loops of a process hold at most one processor.
var isProcessorHeld atomic.Bool

// eventWaiter waits for the events of an epoll instance. It belongs to the polling runner.
//
// A wait in the Go scheduler frees the processor, but its end wakes a second thread and the runtime's monitor thread.
// A direct wait is a system call that the scheduler does not see, and wakes neither. See journal/direct-waits.md.
type eventWaiter struct {
	epoll int
	// relay is an epoll instance that the runtime's poller watches. It passes on the events of epoll while isRelaying.
	relay         int
	file          *os.File // owns relay
	runtimePoller syscall.RawConn
	isRelaying    bool
	samples       []metrics.Sample
}

func (w *eventWaiter) open(epoll int) (err error) {
	w.epoll, w.isRelaying = epoll, true
	w.samples = []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	w.relay, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = cmp.Or(err, setEvents(w.relay, unix.EPOLL_CTL_ADD, epoll, edgeEvents), unix.SetNonblock(w.relay, true))
	if w.file = os.NewFile(uintptr(w.relay), "event loop"); err == nil {
		w.runtimePoller, err = w.file.SyscallConn()
	}
	return err
}

// waitInScheduler calls poll now and after each event, until it reports true.
func (w *eventWaiter) waitInScheduler(poll func(uintptr) (isDone bool)) {
	w.setRelaying(true)
	if err := w.runtimePoller.Read(poll); err != nil {
		panic(fmt.Errorf("wait for epoll descriptor %d: %w", w.relay, err))
	}
}

// waitDirectly reports false after maxDirectWait, and at once unless one of processorCount would stay idle anyway.
// A signal of the runtime, as for a garbage collection, ends the wait.
//
//nolint:gosec // The kernel takes the addresses of watched and timeout.
func (w *eventWaiter) waitDirectly(processorCount int) (mayHaveEvents bool) {
	metrics.Read(w.samples)
	runnableCount, runningCount := w.samples[0].Value.Uint64(), w.samples[1].Value.Uint64()
	if runnableCount > 0 || runningCount >= uint64(processorCount) || !isProcessorHeld.CompareAndSwap(false, true) {
		return false
	}
	defer isProcessorHeld.Store(false)
	w.setRelaying(false)
	watched, timeout := unix.PollFd{Fd: int32(w.epoll), Events: unix.POLLIN}, unix.NsecToTimespec(int64(maxDirectWait))
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == unix.EINTR || errno == 0 && count > 0
}

func (w *eventWaiter) setRelaying(isRelaying bool) {
	if isRelaying == w.isRelaying {
		return
	}
	var events uint32
	if w.isRelaying = isRelaying; isRelaying {
		events = edgeEvents
	}
	if err := setEvents(w.relay, unix.EPOLL_CTL_MOD, w.epoll, events); err != nil {
		panic(fmt.Errorf("modify epoll descriptor %d: %w", w.relay, err))
	}
}
