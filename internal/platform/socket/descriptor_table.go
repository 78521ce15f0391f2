package socket

import "golang.org/x/sys/unix"

// GrowDescriptorTable sizes the process's descriptor table for descriptorCount descriptors, or for RLIMIT_NOFILE if that
// is lower. Otherwise Linux doubles the table on demand, and each doubling blocks all new connections for an RCU grace
// period, about 30 ms. The call blocks for one such period. After a failure, the table still grows on demand.
func GrowDescriptorTable(descriptorCount int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	lastDescriptor := int(min(limit.Cur, uint64(descriptorCount))) - 1
	// The table keeps its size after the duplicate is closed.
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, lastDescriptor); err == nil {
		_ = unix.Close(duplicate)
	}
}
