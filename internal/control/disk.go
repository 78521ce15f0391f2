package control

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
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
}

// reportDiskProblem does not touch the disk, which may hang. Heartbeats need no disk, so the node stays up without one.
func (n *controlNode) reportDiskProblem() {
	err := n.host.CheckLogProgress()
	if usage := n.diskUsage.Load(); err == nil && usage != nil && usage.AvailBytes < min(minFreeDiskBytes, usage.TotalBytes) {
		err = fmt.Errorf("its filesystem has %d bytes free", usage.AvailBytes)
	}
	if err == nil {
		n.Router.Problems.Clear(problemDiskUnwritable)
	} else {
		n.Router.Problems.Report(problemDiskUnwritable, fmt.Sprintf("its groups cannot count on it as a voter (free space on its disk, or replace it): %v", err))
	}
}
