package segment

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT on file and reports whether its filesystem accepted that.
func enableDirectIO(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// dropCachedPages makes the next read of file come from the disk, as far as the kernel allows.
func dropCachedPages(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

// isInPageCache reports whether bytes start to end of file are all cached. It is false before Linux 6.5.
func isInPageCache(file vfs.File, start, end int64) bool {
	var status unix.Cachestat_t
	length := uint64(alignUp(end) - alignDown(start))
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(alignDown(start)), Len: length}, &status, 0)
	return err == nil && status.Cache*uint64(os.Getpagesize()) >= length
}

func adviseHugePages(memory []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}
