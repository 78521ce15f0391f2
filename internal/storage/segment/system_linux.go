package segment

import (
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

func adviseHugePages(memory []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}
