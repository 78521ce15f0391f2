package budget

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CoreTimes are totals in seconds. The time that a hypervisor has withheld is not idle.
type CoreTimes struct{ Idle, Total float64 }

// ReadCoreTimes returns the times of the cores that this process may use, or zeros if the system does not report them.
func ReadCoreTimes() (times CoreTimes) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return CoreTimes{}
	}
	statistics, _ := filesystem.Stat() // After an error, it lists no core.
	for id, core := range statistics.CPU {
		if allowed.IsSet(int(id)) {
			times.Idle += core.Idle + core.Iowait
			times.Total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return times
}

// hasLessIdleSince reports whether under fraction of the time since previous was idle. It is false if either is zero.
func (t CoreTimes) hasLessIdleSince(previous CoreTimes, fraction float64) bool {
	total := t.Total - previous.Total
	return previous.Total > 0 && total > 0 && t.Idle-previous.Idle < fraction*total
}
