package segment

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT on file and reports whether its filesystem accepted that.
func enableDirectIO(file vfs.File) bool { return addFileFlag(file, unix.O_DIRECT) }

func addFileFlag(file vfs.File, flag int) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|flag)
	}
	return err == nil
}

// isInPageCache reports whether bytes start to end of file are all cached. It is false before Linux 6.5.
// It never waits for the disk, so the Go scheduler is not told about it.
//
//nolint:gosec // The kernel takes the addresses.
func isInPageCache(file vfs.File, start, end int64) bool {
	var status unix.Cachestat_t
	extent := unix.CachestatRange{Off: uint64(alignDown(start)), Len: uint64(alignUp(end) - alignDown(start))}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, file.Fd(), uintptr(unsafe.Pointer(&extent)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	return errno == 0 && status.Cache*uint64(os.Getpagesize()) >= extent.Len
}

// disableAccessTime sets O_NOATIME on file and reports whether that was permitted.
func disableAccessTime(file vfs.File) bool { return addFileFlag(file, unix.O_NOATIME) }

// readWithoutWaiting reports whether it filled destination. For a missing page the kernel may still start a read.
//
//nolint:gosec // The kernel takes the addresses.
func readWithoutWaiting(file vfs.File, destination []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(destination)}
	vector.SetLen(len(destination))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}

func adviseHugePages(memory []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}
