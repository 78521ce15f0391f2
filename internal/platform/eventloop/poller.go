package eventloop

import (
	"cmp"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 1024
	edgeEvents       = unix.EPOLLIN | unix.EPOLLET
)

// Instant is a monotonic time that fits an atomic integer. 0 means none.
type Instant = int64

var processStart = time.Now()

// GetInstant returns the current Instant.
func GetInstant() Instant { return int64(time.Since(processStart)) + 1 }

// ConvertTime is the inverse of ConvertInstant.
func ConvertTime(t time.Time) Instant { return int64(t.Sub(processStart)) }

// ConvertInstant returns instant as a time.
func ConvertInstant(instant Instant) time.Time { return processStart.Add(time.Duration(instant)) }

// Watcher receives the epoll events of a descriptor. It runs on the polling goroutine, and does no more than post
// a job. It may get a spurious event, meant for an earlier owner of the descriptor.
type Watcher interface{ HandleEvents(events uint32) }

// poller is two epoll instances and a timer. None of its system calls blocks, so they bypass the Go scheduler,
// which would wake its monitor thread after every idle period.
type poller struct {
	// An event of epoll ends a wait. One of pacedEpoll does so only while isNested is set.
	epoll, pacedEpoll  int
	interrupter, timer int
	hasPacedWatcher    atomic.Bool
	polledAt           atomic.Int64

	// These belong to the polling runner.
	waiter     eventWaiter
	events     []unix.EpollEvent
	ready      []Watcher // parallel to events
	timerDueAt time.Time
	isNested   bool

	mutex    sync.Mutex
	watchers map[int32]registration // nil after close
}

type registration struct {
	watcher Watcher
	epoll   int
}

func (p *poller) open() error {
	var failures [4]error
	p.epoll, failures[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.pacedEpoll, failures[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interrupter, failures[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.timer, failures[3] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	p.events, p.watchers = make([]unix.EpollEvent, maxEventsPerPoll), map[int32]registration{}
	p.polledAt.Store(GetInstant())
	// Every write or expiry gives an edge, so the counters are never read.
	err := cmp.Or(cmp.Or(failures[:]...), setEvents(p.epoll, unix.EPOLL_CTL_ADD, p.interrupter, edgeEvents),
		setEvents(p.epoll, unix.EPOLL_CTL_ADD, p.timer, edgeEvents), p.waiter.open(p.epoll))
	if err != nil {
		p.close()
		return fmt.Errorf("create the event loop's descriptors: %w", err)
	}
	return nil
}

func (p *poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.watchers == nil {
		return
	}
	p.watchers = nil
	_, _, _, _, _ = p.waiter.file.Close(), unix.Close(p.epoll), unix.Close(p.pacedEpoll), unix.Close(p.interrupter), unix.Close(p.timer)
}

//nolint:gosec // The kernel takes the address of increment.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupter), uintptr(unsafe.Pointer(&increment)), 8)
}

func (p *poller) setTimer(dueAt time.Time) {
	setTimerDescriptor(p.timer, max(time.Until(dueAt), time.Nanosecond))
	p.timerDueAt = dueAt
}

// setTimerDescriptor makes a timerfd expire once after delay. A delay of 0 stops it.
//
//nolint:gosec // The kernel takes the address of setting.
func setTimerDescriptor(descriptor int, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func setEvents(epoll, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// setNested leaves p.isNested unchanged if the kernel has no memory.
func (p *poller) setNested(isNested bool) {
	operation := unix.EPOLL_CTL_DEL
	if isNested {
		operation = unix.EPOLL_CTL_ADD
	}
	if isNested != p.isNested && setEvents(p.epoll, operation, p.pacedEpoll, edgeEvents) == nil {
		p.isNested = isNested
	}
}

// poll reports events without waiting: those of WatchPaced only if includesPaced is set.
func (p *poller) poll(includesPaced bool) {
	startedAt := GetInstant()
	if p.pollInstance(p.epoll); !includesPaced {
		return
	}
	if p.hasPacedWatcher.Load() {
		p.pollInstance(p.pacedEpoll)
	}
	p.polledAt.Store(startedAt)
}

//nolint:gosec // The kernel takes the address of events.
func (p *poller) pollInstance(epoll int) {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll),
			uintptr(unsafe.Pointer(&p.events[0])), maxEventsPerPoll, 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(fmt.Errorf("poll epoll descriptor %d: %w", epoll, errno))
		}
		if p.reportEvents(p.events[:count]); count < maxEventsPerPoll {
			return
		}
	}
}

func (p *poller) reportEvents(events []unix.EpollEvent) {
	p.mutex.Lock()
	for _, event := range events {
		p.ready = append(p.ready, p.watchers[event.Fd].watcher)
	}
	p.mutex.Unlock()
	for index, watcher := range p.ready {
		if watcher != nil {
			watcher.HandleEvents(events[index].Events)
		}
	}
	clear(p.ready)
	p.ready = p.ready[:0]
}

// Watch reports the given epoll events of descriptor to watcher, in place of any earlier ones.
func (l *Loop) Watch(descriptor int, events uint32, watcher Watcher) error {
	return l.poller.addWatcher(descriptor, events, registration{watcher, l.poller.epoll})
}

// WatchPaced is Watch for a source of new requests. While the loop is paced, its events wait for the next tick.
func (l *Loop) WatchPaced(descriptor int, events uint32, watcher Watcher) error {
	l.poller.hasPacedWatcher.Store(true)
	return l.poller.addWatcher(descriptor, events, registration{watcher, l.poller.pacedEpoll})
}

func (p *poller) addWatcher(descriptor int, events uint32, added registration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.watchers == nil {
		return net.ErrClosed
	}
	operation := unix.EPOLL_CTL_ADD
	if _, exists := p.watchers[int32(descriptor)]; exists {
		operation = unix.EPOLL_CTL_MOD
	}
	err := setEvents(added.epoll, operation, descriptor, events)
	if err == nil {
		p.watchers[int32(descriptor)] = added
	}
	return err
}

// Unwatch precedes the closing of descriptor.
func (l *Loop) Unwatch(descriptor int) {
	p := &l.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if removed, exists := p.watchers[int32(descriptor)]; exists {
		_ = setEvents(removed.epoll, unix.EPOLL_CTL_DEL, descriptor, 0) // fails only if it is not watched
		delete(p.watchers, int32(descriptor))
	}
}

// GetPolledAt returns an instant before which all events have been reported.
func (l *Loop) GetPolledAt() Instant { return l.poller.polledAt.Load() }
