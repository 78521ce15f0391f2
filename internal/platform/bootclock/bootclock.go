// Package bootclock measures the time for which the machine was suspended, which Go's monotonic clock omits.
package bootclock

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Resuming advances the wall clock by as much as the boot clock, so the latter is read only after such a change.
const minWallClockChange = 100 * time.Millisecond

// The boot clock is read last here and first in measure, so that no delay between two readings is taken for a suspension.
var (
	startedAt     = time.Now()
	startBootTime = readBootTime()
)

type measurement struct{ wallClockLead, suspended time.Duration }

var (
	mutex  sync.Mutex
	latest atomic.Pointer[measurement]
)

func init() { latest.Store(&measurement{}) }

func readBootTime() time.Duration {
	var bootTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime) // After a failure it stays 0, and shows no suspension.
	return time.Duration(bootTime.Nano())
}

func getWallClockLead(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()-startedAt.UnixNano()) - now.Sub(startedAt)
}

// Reading has the clocks of this machine at one instant.
type Reading struct {
	// Now is the monotonic time, and UnixMs the wall clock.
	Now    time.Time
	UnixMs int64
	// Suspended is the time for which the machine has been suspended since the process started. It omits the pauses of
	// a virtual machine, which no local clock measures.
	Suspended time.Duration
}

// Read makes a system call only after a suspension or a step of the wall clock.
func Read() Reading { return ReadAt(time.Now()) }

// ReadAt is Read for a caller that has just called time.Now.
func ReadAt(now time.Time) Reading {
	known := latest.Load()
	if (getWallClockLead(now) - known.wallClockLead).Abs() >= minWallClockChange {
		known = measure(now)
	}
	return Reading{now, now.UnixMilli(), known.suspended}
}

// GetElapsed returns the time since an earlier reading, including suspensions.
func GetElapsed(earlier Reading) time.Duration {
	current := Read()
	return current.Now.Sub(earlier.Now) + current.Suspended - earlier.Suspended
}

func measure(now time.Time) *measurement {
	mutex.Lock()
	defer mutex.Unlock()
	bootTime := readBootTime()
	suspended := max(latest.Load().suspended, bootTime-startBootTime-time.Since(startedAt))
	latest.Store(&measurement{getWallClockLead(now), suspended})
	return latest.Load()
}
