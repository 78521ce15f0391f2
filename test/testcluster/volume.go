package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	volumeBytes = 2 << 30 // Only the part in use occupies memory or disk.
	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH stops a file system without writing its
	// dirty pages or its journal.
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
	loopDeviceMajor     = 7
	// FIFREEZE blocks every write to a file system until FITHAW.
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

// moveToVolumes restarts the nodes with their data on the file systems that mount creates.
func (c *Cluster) moveToVolumes(names []string, mount func(name, directory string)) {
	c.StopNodes(names...)
	for _, name := range names {
		snapshot, directory := c.CopyDirectory(name), c.GetNode(name).DataDirectory
		mount(name, directory)
		c.mountPoints = append(c.mountPoints, directory)
		c.RestoreDirectory(name, snapshot)
		runCommand(c.t, "sync", "--file-system", directory)
	}
	c.StartNodes(names...)
	c.Reconcile()
	c.WaitUntilHealthy()
}

// MoveToMemoryVolumes gives each node a tmpfs, for FillDisk.
func (c *Cluster) MoveToMemoryVolumes(names ...string) {
	requireIsolatedTools(c.t)
	c.moveToVolumes(names, func(_, directory string) {
		require.NoError(c.t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", volumeBytes)))
	})
}

// FillDisk shrinks the node's tmpfs to what is in use, so that growing a file fails with ENOSPC.
func (c *Cluster) FillDisk(name string) {
	c.reportEvent("fill the disk of", []string{name})
	directory := c.GetNode(name).DataDirectory
	require.Contains(c.t, c.mountPoints, directory)
	// The remount fails if the node has written more since Statfs.
	var err error
	for range 1000 {
		var stats unix.Statfs_t
		require.NoError(c.t, unix.Statfs(directory, &stats))
		if err = unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprintf("nr_blocks=%d", stats.Blocks-stats.Bfree)); err == nil {
			break
		}
	}
	require.NoError(c.t, err)
}

// GrowDisk undoes FillDisk.
func (c *Cluster) GrowDisk(name string) {
	c.reportEvent("grow the disk of", []string{name})
	directory := c.GetNode(name).DataDirectory
	require.Contains(c.t, c.mountPoints, directory)
	require.NoError(c.t, unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", volumeBytes)))
}

// MoveToLoopVolumes gives each node an ext4 file system in an image file, for CutPower. It skips
// the test if loop devices are unavailable, as they are to any user but root.
func (c *Cluster) MoveToLoopVolumes(names ...string) {
	requireIsolatedTools(c.t, "mkfs.ext4", "mount")
	RequireLoopDevices(c.t)
	c.moveToVolumes(names, func(name, directory string) {
		c.mountNewImage(name, filepath.Join(c.makeScratchDirectory(name), "ext4.image"), directory)
	})
}

func (c *Cluster) createImage(image string, sizeBytes int) {
	runCommand(c.t, "mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard", image, fmt.Sprintf("%dk", sizeBytes>>10))
}

func (c *Cluster) mountNewImage(name, image, directory string) {
	c.createImage(image, volumeBytes)
	c.loopImages[name] = image
	c.mountImage(image, directory)
}

// mountImage lengthens the journal's commit interval, so that only the node's own syncs persist anything soon.
func (c *Cluster) mountImage(image, directory string) {
	runCommand(c.t, "mount", "-t", "ext4", "-o", "loop,noinit_itable,commit=300", image, directory)
}

// CutPower kills the nodes and discards whatever they wrote and did not sync.
func (c *Cluster) CutPower(names ...string) {
	c.KillNodes(names...)
	c.reportEvent("drop unsynced writes of", names)
	for _, name := range names {
		if image, hasDisk := c.loopImages[name]; hasDisk {
			directory := c.GetNode(name).DataDirectory
			require.NoError(c.t, controlLoopVolume(directory, ext4ShutdownRequest, ext4NoLogFlush))
			require.NoError(c.t, unix.Unmount(directory, 0))
			c.mountImage(image, directory)
		} else {
			require.Equal(c.t, Gateway, c.GetNode(name).Role, "%s has no loop volume", name)
		}
	}
}

// StallDisk blocks the writes of a node on a loop volume until resume is called.
func (c *Cluster) StallDisk(name string) (resume func()) {
	c.reportEvent("stall the disk of", []string{name})
	directory := c.GetNode(name).DataDirectory
	require.Contains(c.t, c.mountPoints, directory)
	require.NoError(c.t, controlLoopVolume(directory, freezeRequest, 0))
	resume = sync.OnceFunc(func() {
		c.reportEvent("resume the disk of", []string{name})
		require.NoError(c.t, controlLoopVolume(directory, thawRequest, 0))
	})
	c.t.Cleanup(resume) // A process that waits for the file system cannot be killed.
	return resume
}

// controlLoopVolume makes an ioctl request. It refuses any directory that is not the mount point of a loop device.
func controlLoopVolume(mountPoint string, request uint, argument int) error {
	directory, err := os.Open(mountPoint)
	if err != nil {
		return err
	}
	defer directory.Close()
	var own, parent unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &own); err != nil {
		return err
	}
	if err := unix.Stat(filepath.Dir(mountPoint), &parent); err != nil {
		return err
	}
	if unix.Major(own.Dev) != loopDeviceMajor || own.Dev == parent.Dev {
		return fmt.Errorf("%s is on device %d:%d, expected the mount point of a loop device", mountPoint, unix.Major(own.Dev), unix.Minor(own.Dev))
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), request, argument)
}

// RequireLoopDevices skips the test on a machine without them.
func RequireLoopDevices(t testing.TB) {
	if err := unix.Access("/dev/loop-control", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("needs loop devices: /dev/loop-control: %v", err)
	}
}
