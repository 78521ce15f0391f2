package budget

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// CoreTimes are totals in seconds. The time that a hypervisor has withheld is not idle.
type CoreTimes struct{ Idle, Stolen, Total float64 }

// ReadCoreTimes returns the times of the cores that this process may use, or zeros if the system does not report them.
func ReadCoreTimes() CoreTimes {
	var allowed unix.CPUSet
	statistics, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return CoreTimes{}
	}
	return sumCoreTimes(string(statistics), &allowed)
}

// sumCoreTimes parses only the lines of allowed cores. A parser of all of /proc/stat took a sixth of a throttled node's share.
func sumCoreTimes(statistics string, allowed *unix.CPUSet) (times CoreTimes) {
	// The columns after these count the time of guests again.
	const idleColumn, ioWaitColumn, stealColumn, columnCount, ticksPerSecond = 3, 4, 7, 8, 100
	for line := range strings.Lines(statistics) {
		name, values, _ := strings.Cut(line, " ")
		id, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !allowed.IsSet(id) {
			continue
		}
		columns := strings.Fields(values)
		for index, column := range columns[:min(len(columns), columnCount)] {
			tickCount, _ := strconv.ParseFloat(column, 64)
			times.Total += tickCount / ticksPerSecond
			switch index {
			case idleColumn, ioWaitColumn:
				times.Idle += tickCount / ticksPerSecond
			case stealColumn:
				times.Stolen += tickCount / ticksPerSecond
			}
		}
	}
	return times
}

func readThreadTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // Every Linux has this clock.
	return time.Duration(elapsed.Nano())
}

// hasLessIdleSince reports whether under fraction of the time since previous was idle. It is false if either is zero.
func (t CoreTimes) hasLessIdleSince(previous CoreTimes, fraction float64) bool {
	total := t.Total - previous.Total
	return previous.Total > 0 && total > 0 && t.Idle-previous.Idle < fraction*total
}
