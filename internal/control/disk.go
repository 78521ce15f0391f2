package control

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	problemDiskUnwritable = "disk_unwritable"
	// With less free space, the log fails as soon as its preallocated file is used up.
	minFreeDiskBytes = 1 << 20
)

func (n *controlNode) measureDiskUsage() {
	if usage, err := vfs.Default.GetDiskUsage(n.options.DataDirectory); err == nil {
		n.diskUsage.Store(&usage)
	}
	n.fileCreationErr.Store(new(checkFileCreation(n.options.DataDirectory)))
}

// checkFileCreation fails without a free inode, quota or permission. The log then still grows, but the node can neither
// flush a store nor save a restarted peer's incarnation. The file has no name, so no copy of the directory meets it.
func checkFileCreation(directory string) error {
	file, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY, 0o600)
	if err == nil {
		_, err = file.Write([]byte{0})
		err = errors.Join(err, file.Close())
	}
	if errno, _ := errors.AsType[unix.Errno](err); slices.Contains([]unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.EACCES, unix.EPERM}, errno) {
		return fmt.Errorf("it cannot create a file, as without free inodes: %w", err)
	}
	return nil
}

// reportDiskProblem does not touch the disk, which may hang. Heartbeats need no disk, so the node stays up without one.
func (n *controlNode) reportDiskProblem() {
	err := n.host.CheckLogProgress()
	if usage := n.diskUsage.Load(); err == nil && usage != nil && usage.AvailBytes < min(minFreeDiskBytes, usage.TotalBytes) {
		err = fmt.Errorf("its filesystem has %d bytes free", usage.AvailBytes)
	}
	if creationErr := n.fileCreationErr.Load(); err == nil && creationErr != nil {
		err = *creationErr
	}
	if err == nil {
		n.Router.Problems.Clear(problemDiskUnwritable)
	} else {
		n.Router.Problems.Report(problemDiskUnwritable, fmt.Sprintf("its groups cannot count on it as a voter (free space on its disk, or replace it): %v", err))
	}
}
