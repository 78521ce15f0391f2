package congestion

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// suspendPacing replaces BBR on a socket that is not connected yet. It returns the name of the replaced
// algorithm, or "" if the system has another default. The sockets of a listener inherit the change.
func suspendPacing(descriptor int) (suspended string) {
	current, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || !strings.HasPrefix(current, "bbr") {
		return ""
	}
	// Cubic is the usual default. Reno is the only algorithm that every system allows to every process.
	for _, algorithm := range []string{"cubic", "reno"} {
		if unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
			return current
		}
	}
	return ""
}

// resumePacing restores the algorithm from suspendPacing, unless the round trip is below minRoundTrip.
func resumePacing(descriptor int, suspended string, minRoundTrip time.Duration) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || time.Duration(info.Min_rtt)*time.Microsecond >= minRoundTrip {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, suspended) // a failure costs only speed
	}
}
