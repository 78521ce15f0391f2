package fileutil

import "golang.org/x/sys/unix"

// DropCachedPages makes the next read of file come from the disk, as far as the kernel allows.
func DropCachedPages(file interface{ Fd() uintptr }) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // An in-memory file has no valid descriptor.
}
