package eventloop

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openPoller(t *testing.T) *poller {
	t.Helper()
	p := new(poller)
	require.NoError(t, p.open())
	t.Cleanup(p.close)
	return p
}

// startDirectWaits returns after a direct wait, and consumes its event.
func startDirectWaits(p *poller) {
	for p.interrupt(); !p.waiter.waitDirectly(math.MaxInt); {
		runtime.Gosched() // Another goroutine is runnable.
	}
	p.poll(false)
}

func TestDirectWaitNeedsASpareProcessor(t *testing.T) {
	p := openPoller(t)
	p.interrupt()
	require.False(t, p.waiter.waitDirectly(1))
	require.True(t, p.waiter.isRelaying)
}

// The runtime's poller would wake a thread for each event that it sees.
func TestRuntimeSeesNoEventsOfDirectWaits(t *testing.T) {
	p := openPoller(t)
	startDirectWaits(p)
	p.interrupt()
	count, err := unix.EpollWait(p.waiter.relay, make([]unix.EpollEvent, 1), 0)
	require.NoError(t, err)
	require.Zero(t, count)
}

// A lost event makes the test time out.
func TestSchedulerSeesEventsAfterDirectWaits(t *testing.T) {
	p := openPoller(t)
	for range 100 {
		startDirectWaits(p)
		pollCount := 0
		p.waiter.waitInScheduler(func(uintptr) bool {
			p.poll(false)
			if pollCount++; pollCount == 1 {
				p.interrupt()
			}
			return pollCount > 1
		})
		require.Equal(t, 2, pollCount)
	}
}
