package eventloop

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/pace"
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

// poller is an epoll instance whose wait can be interrupted.
type poller struct {
	epoll, interrupter int
	events             []unix.EpollEvent
	polledAt           atomic.Int64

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
	p.events, p.watchers = make([]unix.EpollEvent, maxEventsPerPoll), map[int32]Watcher{}
	p.polledAt.Store(GetInstant())
	// Every write gives an edge, so the counter is never read.
	if err = p.setEvents(unix.EPOLL_CTL_ADD, p.interrupter, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.close()
	}
	return err
}

func (p *poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchers = nil
	_, _ = unix.Close(p.epoll), unix.Close(p.interrupter)
}

func (p *poller) interrupt() { _, _ = unix.Write(p.interrupter, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }

func (p *poller) setEvents(operation, descriptor int, events uint32) error {
	if p.watchers == nil {
		return net.ErrClosed
	}
	return unix.EpollCtl(p.epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// poll waits up to timeout for an event, calls afterWaiting, and then reports all events.
func (p *poller) poll(timeout time.Duration, afterWaiting func()) {
	startedAt := GetInstant()
	count, err := unix.EpollWait(p.epoll, p.events, int((timeout + time.Millisecond - 1).Milliseconds()))
	afterWaiting()
	for err == nil {
		p.reportEvents(p.events[:count])
		if count < len(p.events) {
			p.polledAt.Store(startedAt)
			return
		}
		count, err = unix.EpollWait(p.epoll, p.events, 0)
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

// sleepUntilTick blocks the thread, because the runtime would round a sleep up to a millisecond and wake two threads.
func (l *Loop) sleepUntilTick() {
	if delay := time.Until(l.tickAt.Add(pace.Tick)); delay > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // an interruption costs one early poll
	}
}
