package eventloop

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventsPerPoll = 1024

// Instant is a monotonic time that fits an atomic integer. 0 means none.
type Instant = int64

var processStart = time.Now()

// GetInstant returns the current Instant.
func GetInstant() Instant { return int64(time.Since(processStart)) + 1 }

// ConvertInstant returns instant as a time.
func ConvertInstant(instant Instant) time.Time { return processStart.Add(time.Duration(instant)) }

// Watcher receives the epoll events of a descriptor. It runs on the polling goroutine, and does no more than post
// a job. It may get a spurious event, meant for an earlier owner of the descriptor.
type Watcher interface{ HandleEvents(events uint32) }

// poller is an epoll instance with a timer. None of its system calls blocks, so they bypass the Go scheduler,
// which would wake its monitor thread after every idle period.
type poller struct {
	epoll, interrupter, timer int
	events                    []unix.EpollEvent
	timerDueAt                time.Time
	polledAt                  atomic.Int64

	mutex    sync.Mutex
	watchers map[int32]Watcher // nil after close
	ready    []Watcher         // parallel to events
}

func (p *poller) open() (err error) {
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return fmt.Errorf("create epoll instance: %w", err)
	}
	if p.interrupter, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return errors.Join(fmt.Errorf("create eventfd: %w", err), unix.Close(p.epoll))
	}
	if p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return errors.Join(fmt.Errorf("create timerfd: %w", err), unix.Close(p.epoll), unix.Close(p.interrupter))
	}
	p.events, p.watchers = make([]unix.EpollEvent, maxEventsPerPoll), map[int32]Watcher{}
	p.polledAt.Store(GetInstant())
	// Every write or expiry gives an edge, so the counters are never read.
	const events = unix.EPOLLIN | unix.EPOLLET
	err = errors.Join(p.setEvents(unix.EPOLL_CTL_ADD, p.interrupter, events),
		p.setEvents(unix.EPOLL_CTL_ADD, p.timer, events), unix.SetNonblock(p.epoll, true))
	if err != nil {
		p.close()
	}
	return err
}

func (p *poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchers = nil
	_, _, _ = unix.Close(p.epoll), unix.Close(p.interrupter), unix.Close(p.timer)
}

//nolint:gosec // The kernel takes the address of increment.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupter), uintptr(unsafe.Pointer(&increment)), 8)
}

//nolint:gosec // The kernel takes the address of setting.
func (p *poller) setTimer(dueAt time.Time) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(dueAt)), 1))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	p.timerDueAt = dueAt
}

func (p *poller) setEvents(operation, descriptor int, events uint32) error {
	if p.watchers == nil {
		return net.ErrClosed
	}
	return unix.EpollCtl(p.epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// poll reports all events, without waiting.
//
//nolint:gosec // The kernel takes the address of events.
func (p *poller) poll() {
	for startedAt := GetInstant(); ; {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
			uintptr(unsafe.Pointer(&p.events[0])), maxEventsPerPoll, 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(fmt.Errorf("poll epoll descriptor %d: %w", p.epoll, errno))
		}
		p.reportEvents(p.events[:count])
		if count < maxEventsPerPoll {
			p.polledAt.Store(startedAt)
			return
		}
	}
}

func (p *poller) reportEvents(events []unix.EpollEvent) {
	p.mutex.Lock()
	for _, event := range events {
		p.ready = append(p.ready, p.watchers[event.Fd])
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
	p := &l.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	operation := unix.EPOLL_CTL_ADD
	if p.watchers[int32(descriptor)] != nil {
		operation = unix.EPOLL_CTL_MOD
	}
	err := p.setEvents(operation, descriptor, events)
	if err == nil {
		p.watchers[int32(descriptor)] = watcher
	}
	return err
}

// Unwatch precedes the closing of descriptor.
func (l *Loop) Unwatch(descriptor int) {
	p := &l.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.setEvents(unix.EPOLL_CTL_DEL, descriptor, 0) // fails only if it is not watched
	delete(p.watchers, int32(descriptor))
}

// GetPolledAt returns an instant before which all events have been reported.
func (l *Loop) GetPolledAt() Instant { return l.poller.polledAt.Load() }
