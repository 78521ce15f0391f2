package segment

import (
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

// prepareAsyncReads reports whether io_submit will never wait for the disk with a direct read of file, which would stop
// the event loop. In spite of RWF_NOWAIT, it may wait for the journal to update the access time, and for the file's metadata.
func prepareAsyncReads(file vfs.File) bool {
	if !addFileFlag(file, unix.O_NOATIME) {
		return false
	}
	var status unix.Statfs_t
	// XFS refuses a read whose extent map is not in memory.
	return cacheExtentMap(file) || unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.XFS_SUPER_MAGIC
}

// cacheExtentMap reports whether the filesystem has loaded the extent map of file, and keeps it in memory. ext4 does.
//
//nolint:gosec // The kernel takes the address.
func cacheExtentMap(file vfs.File) bool {
	const requestFiemap, flagCache = 0xc020660b, 4 // FS_IOC_FIEMAP, FIEMAP_FLAG_CACHE
	fiemap := struct {
		_, length      uint64
		flags, _, _, _ uint32
	}{length: 1, flags: flagCache}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), requestFiemap, uintptr(unsafe.Pointer(&fiemap)))
	return errno == 0
}

func punchHole(file vfs.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func adviseHugePages(memory []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}
