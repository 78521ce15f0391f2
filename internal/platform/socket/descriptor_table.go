package socket

import (
	"math"

	"golang.org/x/sys/unix"
)

func getDescriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // A failure leaves it unlimited.
	return int(min(limit.Cur, math.MaxInt32))
}

// GrowDescriptorTable sizes the process's descriptor table for descriptorCount descriptors, or for RLIMIT_NOFILE if that
// is lower. Otherwise Linux doubles the table on demand, and each doubling blocks all new connections for an RCU grace
// period, about 30 ms. The call blocks for one such period. After a failure, the table still grows on demand.
func GrowDescriptorTable(descriptorCount int) {
	lastDescriptor := min(getDescriptorLimit(), descriptorCount) - 1
	// The table keeps its size after the duplicate is closed.
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, lastDescriptor); err == nil {
		_ = unix.Close(duplicate)
	}
}
